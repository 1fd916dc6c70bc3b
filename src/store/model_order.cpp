#include "store/model_order.hpp"

#include <algorithm>
#include <iterator>
#include <tuple>

#include "store/record.hpp"

namespace tieline::store {
namespace {

std::uint64_t last_heard_at(const RankedModel& model) {
  return std::max(model.placing.rank, model.placing.offered_at);
}

std::vector<Digest> digests_of(const std::vector<RankedModel>& models) {
  std::vector<Digest> digests;
  std::ranges::transform(models, std::back_inserter(digests), &RankedModel::digest);
  return digests;
}

}  // namespace

std::vector<Digest> RankedModels::digests() const {
  return digests_of(all);
}

std::vector<Digest> RankedModels::newest() const {
  std::vector<RankedModel> found;
  std::ranges::copy_if(all, std::back_inserter(found), [this](const RankedModel& model) {
    return &model == &all.back() || model.placing.offered_at >= all.back().placing.rank;
  });
  std::ranges::stable_sort(found, {}, last_heard_at);
  return digests_of(found);
}

RankedModels order_models(std::vector<Record> records, std::uint64_t clock_us) {
  std::ranges::sort(records, {}, [](const Record& record) {
    return std::tuple(record.rank(), record.first_offered_at(), record.name());
  });
  RankedModels models{.next_rank = std::max<std::uint64_t>(clock_us, 1)};
  for (const Record& record : records) {
    models.all.push_back({to_digest(record.content().confirmed()), {record.rank(), record.last_offered_at()}});
    models.next_rank = std::max(models.next_rank, last_heard_at(models.all.back()) + 1);
  }
  return models;
}

}  // namespace tieline::store
