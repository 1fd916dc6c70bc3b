#include "store/calls.hpp"

#include <algorithm>
#include <utility>

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_retry = 50ms;
constexpr Duration longest_retry = 250ms;
constexpr Duration longest_retry_for_a_blob = 1s;
/// A longer message, such as a blob, a page of the log or a survey, is not repeated while it may still be on its way.
constexpr std::int64_t long_message_bytes = 8 << 10;
constexpr Duration slow_byte = 5us;
/// From when the link last had something to send, until a reply to that is overdue.
constexpr Duration last_stretch = 3s;

/// Whether a reply promises what the replier's next start may undo: that something is on its disk, or past its limits.
bool is_acknowledged(const Request& request) {
  return request.has_write() || request.has_raise_position() || request.has_past_limits();
}

std::int64_t blob_bytes(const Calls::Call& call) {
  std::int64_t bytes = 0;
  for (const Blob& blob : call.blobs) {
    bytes += std::ssize(*blob.content);
  }
  return bytes;
}

Duration time_on_the_link(const google::protobuf::MessageLite& message) {
  const auto bytes = static_cast<std::int64_t>(message.ByteSizeLong());
  return bytes > long_message_bytes ? slow_byte * bytes : Duration();
}

/// Blobs take their time, and a retry that overtook them would have them sent twice.
Duration first_retry_of(const Calls::Call& call) {
  constexpr auto time_per_byte = 50ns;
  return (call.request.has_get() ? longest_retry : first_retry) + time_per_byte * blob_bytes(call);
}

/// Giving up on blobs that are still crossing a slow link would only have them sent again.
Duration time_to_cross(const Calls::Call& call) {
  constexpr auto slowest_byte = 30us;
  return slowest_byte * blob_bytes(call);
}

}  // namespace

std::size_t count_of(const Replies& replies, Reply::Verdict verdict) {
  return std::ranges::count(replies, verdict, [](const auto& reply) { return reply.second.verdict(); });
}

Calls::Calls(const Context& context, Link<center::StoreMessage>& link, Serve serve)
    : context_(context),
      link_(link),
      serve_(std::move(serve)),
      last_id_(context.boot),
      contacts_(context.center.replicas, Contact{.heard = context.runtime.now()}),
      fences_(context.center.replicas) {}

void Calls::start(Call call) {
  const std::uint64_t id = ++last_id_;
  const std::vector<std::uint32_t> targets = call.targets;
  const Duration delay = targets.empty() ? Duration() : first_retry_of(call);
  const Instant usual = context_.runtime.now() + context_.patience;
  const Instant latest = usual + time_to_cross(call);
  // A client waits for a submission or a model, so those get more time only while their bytes are leaving.
  const Instant deadline = call.request.write().has_mark() ? latest : usual;
  open_.emplace(id, Open{.call = std::move(call), .deadline = deadline, .latest_deadline = latest});
  transmit(id, targets, !open_.at(id).call.blobs_only_if_asked);
  retry_after(id, delay);
}

void Calls::start_all(Call call) {
  call.targets = context_.siblings;
  call.targets.push_back(context_.self.index);
  start(std::move(call));
}

void Calls::receive(std::uint32_t from, const center::StoreMessage& message) {
  if (message.has_request()) {
    serve(from, message);
  } else if (message.has_reply()) {
    take_reply(from, message);
  } else {
    await_long_reply(message.call());
  }
}

bool Calls::still_sending(std::uint32_t sibling) const {
  return link_.still_sending({context_.self.center, sibling});
}

/// A message without a body says that the call's reply is on its way, and passes it.
void Calls::announce_long_reply(std::uint32_t to, std::uint64_t id) {
  link_.send(ReplicaId{context_.self.center, to}, envelope(id, 0));
}

void Calls::await_long_reply(std::uint64_t id) {
  const auto found = open_.find(id);
  if (found == open_.end() || !found->second.call.request.has_get()) {
    return;
  }
  found->second.deadline = context_.runtime.now() + context_.patience;
  if (found->second.call.coming) {
    found->second.call.coming();
  }
}

bool Calls::connected(std::uint32_t sibling) const {
  return link_.connected({context_.self.center, sibling});
}

bool Calls::stopped(std::uint32_t sibling) const {
  return link_.stopped({context_.self.center, sibling});
}

void Calls::serve(std::uint32_t from, const center::StoreMessage& message) {
  if (message.request().pull().starting()) {
    starts_seen_.insert(message.boot());
    fence(from);
  }
  if (is_crossing(from, message.call())) {
    return;
  }
  std::vector<Blob> blobs;
  for (const auto& blob : message.request().blobs()) {
    blobs.push_back({to_digest(blob.digest()), std::make_shared<const std::string>(blob.content())});
  }
  serve_(from, message.request(), blobs,
         [this, from, id = message.call(), transmission = message.transmission()](Reply reply) {
           if (const Duration time = time_on_the_link(reply); time > Duration::zero()) {
             // Its caller may be holding the last copy back, so repeats thin out.
             const Instant now = context_.runtime.now();
             Crossing& crossing = crossing_.try_emplace({from, id}, Crossing{.first_sent_at = now}).first->second;
             crossing.until = now + time + 3 * (now - crossing.first_sent_at);
             announce_long_reply(from, id);
           }
           auto answer = envelope(id, transmission);
           *answer.mutable_reply() = std::move(reply);
           link_.send(ReplicaId{context_.self.center, from}, std::move(answer));
         });
}

bool Calls::is_crossing(std::uint32_t to, std::uint64_t id) {
  const Instant now = context_.runtime.now();
  std::erase_if(crossing_, [&](const auto& entry) { return entry.second.until + context_.patience <= now; });
  const auto found = crossing_.find({to, id});
  if (found == crossing_.end()) {
    return false;
  }
  if (still_sending(to)) {
    found->second.until = std::max(found->second.until, now + last_stretch);
    announce_long_reply(to, id);
  }
  return now < found->second.until;
}

void Calls::take_reply(std::uint32_t from, const center::StoreMessage& message) {
  const auto found = open_.find(message.call());
  if (found == open_.end() || found->second.replies.contains(from)) {
    return;
  }
  Open& open = found->second;
  const bool fenced = is_acknowledged(open.call.request) && message.transmission() <= fences_[from];
  if (context_.runtime.now() >= open.deadline) {
    return;
  }
  if (fenced) {
    transmit(message.call(), {from}, false);
    return;
  }
  hear(from, message);
  if (message.reply().verdict() == Reply::SEND_BLOBS) {
    // A sibling that wakes from a pause asks once for each retry that waited for it. One that could not rebuild a seal
    // that a majority has copies it later, when no snapshot waits for the link.
    const bool needed = open.call.done || !open.call.blobs_only_if_asked;
    if (needed && message.transmission() > open.blobs_sent[from]) {
      context_.count("blobs_sent_again");
      transmit(message.call(), {from}, true);
      open.blobs_sent[from] = transmissions_;
    }
    return;
  }
  open.replies.emplace(from, message.reply());
  conclude(message.call());
}

void Calls::conclude(std::uint64_t id) {
  const Open& open = open_.at(id);
  const Call& call = open.call;
  const bool complete = open.replies.size() == call.targets.size();
  if ((complete || (call.enough && call.enough(open.replies))) &&
      !(call.done && call.goes_on && call.goes_on(open.replies))) {
    finish(id, complete || !call.request.has_write());
  }
}

void Calls::review() {
  std::vector<std::uint64_t> waiting;
  for (const auto& [id, open] : open_) {
    if (open.call.done && open.call.goes_on) {
      waiting.push_back(id);
    }
  }
  for (const std::uint64_t id : waiting) {
    if (open_.contains(id)) {
      conclude(id);
    }
  }
}

void Calls::tell_accepted(Record submission) {
  auto message = envelope(0, 0);
  *message.mutable_accepted() = std::move(submission);
  for (const std::uint32_t sibling : context_.siblings) {
    link_.send(ReplicaId{context_.self.center, sibling}, message);
  }
}

/// A replica may start while this one is paused or cut off, and so never poll it. But it has then polled one of those
/// whose acknowledgements a write needs, and that one passes the news on.
void Calls::hear(std::uint32_t from, const center::StoreMessage& message) {
  const Instant heard = message.reply().disk_hangs() ? contacts_[from].heard : context_.runtime.now();
  const Contact before = std::exchange(contacts_[from], {message.boot(), message.starts_seen(), heard});
  if (from == context_.self.index || (before.boot == message.boot() && before.starts_seen == message.starts_seen())) {
    return;
  }
  for (const std::uint32_t sibling : context_.siblings) {
    if (sibling != from) {
      fence(sibling);
    }
  }
}

/// A starting sibling may have lost what it acknowledged. From its first poll on, only new replies count. So any
/// write that counted an old one has finished before the sibling's second poll, which finds it. A reply that
/// does not count is asked for again at once, since a seal may wait for it.
void Calls::fence(std::uint32_t sibling) {
  fences_[sibling] = transmissions_;
  for (auto& [id, open] : open_) {
    if (is_acknowledged(open.call.request) && open.replies.erase(sibling) > 0) {
      context_.count("reply_fenced");
      transmit(id, {sibling}, false);
    }
  }
}

void Calls::transmit(std::uint64_t id, const std::vector<std::uint32_t>& to, bool with_blobs) {
  const Call& call = open_.at(id).call;
  const std::vector<Blob> blobs = with_blobs ? call.blobs : std::vector<Blob>();
  auto message = envelope(id, ++transmissions_);
  std::vector<ReplicaId> siblings;
  for (const std::uint32_t target : to) {
    if (target != context_.self.index) {
      siblings.push_back({context_.self.center, target});
      continue;
    }
    serve_(target, call.request, call.blobs_only_if_asked ? call.blobs : blobs,
           [this, target, header = message](Reply reply) {
             auto answer = header;
             *answer.mutable_reply() = std::move(reply);
             context_.runtime.after({}, [this, target, answer = std::move(answer)] { take_reply(target, answer); });
           });
  }
  if (siblings.empty()) {
    return;
  }
  *message.mutable_request() = call.request;
  for (const Blob& blob : blobs) {
    auto& content = *message.mutable_request()->add_blobs();
    content.set_digest(blob.digest.bytes());
    content.set_content(*blob.content);
  }
  link_.send(siblings, std::move(message));
}

void Calls::retry_after(std::uint64_t id, Duration delay) {
  const auto open = open_.find(id);
  const Duration crossing = open == open_.end() ? Duration() : time_on_the_link(open->second.call.request);
  context_.runtime.after(delay + crossing, [this, id, delay] {
    const auto found = open_.find(id);
    if (found == open_.end()) {
      return;
    }
    if (found->second.call.done && context_.runtime.now() < found->second.deadline) {
      std::erase_if(found->second.replies,
                    [](const auto& reply) { return reply.second.verdict() == Reply::MAY_CHANGE; });
    }
    std::vector<std::uint32_t> silent = found->second.call.targets;
    std::erase_if(silent, [&](std::uint32_t target) { return found->second.replies.contains(target); });
    if (Open& writing = found->second; std::ranges::any_of(silent, std::bind_front(&Calls::still_sending, this))) {
      writing.deadline =
          std::max(writing.deadline, std::min(context_.runtime.now() + last_stretch, writing.latest_deadline));
    }
    const bool held_open = found->second.call.done && found->second.call.goes_on;
    if ((silent.empty() && !held_open) || context_.runtime.now() >= found->second.deadline) {
      finish(id, true);
      return;
    }
    if (time_on_the_link(found->second.call.request) > Duration::zero()) {
      std::erase_if(silent, std::bind_front(&Calls::still_sending, this));
    }
    transmit(id, silent, false);
    retry_after(id,
                std::min(2 * delay, found->second.call.request.has_get() ? longest_retry_for_a_blob : longest_retry));
  });
}

void Calls::finish(std::uint64_t id, bool close) {
  Open& open = open_.at(id);
  const auto done = std::exchange(open.call.done, nullptr);
  Replies replies = close ? std::move(open.replies) : open.replies;
  if (close) {
    open_.erase(id);
  }
  if (done) {
    done(std::move(replies));
  }
}

center::StoreMessage Calls::envelope(std::uint64_t id, std::uint64_t transmission) const {
  center::StoreMessage message;
  message.set_boot(context_.boot);
  message.set_host(context_.host);
  message.set_replicas(context_.center.replicas);
  message.set_starts_seen(starts_seen_.size());
  message.set_call(id);
  message.set_transmission(transmission);
  return message;
}

}  // namespace tieline::store
