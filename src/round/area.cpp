#include "round/area.hpp"

#include "base/malformed.hpp"
#include "grid/stored/encoding.hpp"

namespace tieline::round {
namespace {

constexpr auto retry_after = std::chrono::milliseconds(200);

}  // namespace

void Area::confirm(const Digest& submission) {
  if (submission_.claim()) {
    digest_ = submission;
    read();
  }
}

void Area::read() {
  store_.fetch(digest_, scope_.guard([this](const store::ReplicatedStore::Fetched& fetched) {
    if (!fetched.blob) {
      scope_.after(retry_after, [this] { read(); });
      return;
    }
    scope_.compute(
        Urgency::critical,
        [content = fetched.blob->content] {
          center::Submission submission;
          require(submission.ParseFromString(*content), "a stored submission can be read");
          require(Digest::from_bytes(submission.model()).has_value(), "a stored submission names its model");
          return share(std::move(submission));
        },
        [this](auto submission) { submission_.set(std::move(submission)); },
        host_.refusing("a stored submission", [] {}));
  }));
}

void Area::announcement(std::function<void(peer::Announcement)> waiter) {
  submission_.when([this, waiter = std::move(waiter)](const auto& submission) {
    peer::Announcement announcement;
    announcement.set_model(submission->model());
    announcement.set_submission(digest_.bytes());
    announcement.set_measured_at_us(submission->measured_at_us());
    announcement.set_partial(submission->partial());
    waiter(std::move(announcement));
  });
}

void Area::open(Later<Open>::Waiter waiter) {
  if (open_.claim()) {
    submission_.when([this](const auto&) { load(); });
  }
  open_.when(std::move(waiter));
}

void Area::load() {
  model_cache_.load(Digest::from_bytes(submission_.get()->model()).value(),
                    scope_.guard([this](std::shared_ptr<const solver::AreaSolver> solver) {
                      if (!solver) {
                        scope_.after(retry_after, [this] { load(); });
                        return;
                      }
                      scope_.compute(
                          Urgency::critical,
                          [solver = std::move(solver), submission = submission_.get()] {
                            return share(Open{solver, solver->open(grid::decode_snapshot(submission->readings()))});
                          },
                          [this](auto open) { open_.set(std::move(open)); },
                          host_.refusing("a stored submission", [] {}));
                    }));
}

}  // namespace tieline::round
