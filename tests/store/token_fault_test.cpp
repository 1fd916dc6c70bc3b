// Named tokens under the store's faults: none is lost, and none returns.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "base/files.hpp"
#include "node/identity/access.hpp"
#include "node/settings/layout.hpp"
#include "store/faults.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

/// An admin who adds and withdraws tokens at random replicas, and their holders, who try them everywhere.
class TokenWorkload {
 public:
  explicit TokenWorkload(SimulatedCenter& center) : center_(center) {
    fs::remove_all(keys_);
    fs::create_directories(keys_);
    center_.start_user = std::bind_front(&TokenWorkload::start, this);
  }
  TokenWorkload(const TokenWorkload&) = delete;
  TokenWorkload& operator=(const TokenWorkload&) = delete;
  ~TokenWorkload() {
    std::error_code ignored;
    fs::remove_all(keys_, ignored);
  }

  void step() {
    const auto at = static_cast<std::uint32_t>(random_.below(center_.size()));
    if (!center_.machine(at).up() || center_.machine(at).paused()) {
      return;
    }
    if (tokens_.empty() || random_.chance(0.1)) {
      add(at);
    } else if (const std::size_t token = tokens_.size() - 1 - random_.below(std::min<std::size_t>(tokens_.size(), 4));
               random_.chance(0.05)) {
      withdraw(at, token);
    } else {
      use(at, token);
    }
  }

  /// The list beside the keys goes with the disk.
  void replace_list(std::uint32_t at, bool is_empty) {
    write_file(file_of(at), is_empty ? "" : random_.pick(old_lists_[at]), FileMode::owner_only);
  }

  void use_all() {
    for (std::uint32_t at = 0; at < center_.size(); ++at) {
      for (std::size_t token = 0; token < tokens_.size(); ++token) {
        use(at, token, true);
      }
    }
    center_.world.run_for(5s);
  }

  void add(std::uint32_t at) {
    if (!access(at).has_caught_up()) {
      return;
    }
    center::NamedToken listed;
    listed.set_name(std::to_string(tokens_.size()));
    listed.set_digest(Digest::of(listed.name()).bytes());
    tokens_.push_back({listed});
    const auto confirm = [this, token = tokens_.size() - 1](bool is_saved, const auto& /*untold*/) {
      tokens_[token].is_confirmed = is_saved;
      center_.world.count(is_saved ? "token confirmed" : "token not confirmed");
    };
    access(at).add(listed, confirm);
  }

  void withdraw(std::uint32_t at, std::size_t token) {
    tokens_[token].may_have_ended = true;
    center::NamedToken ended = tokens_[token].listed;
    ended.set_withdrawn_at_us(1);
    access(at).withdraw(list_of(ended), [this, token](bool lasts, const std::vector<ReplicaId>& untold) {
      if (lasts) {
        const Duration from = center_.world.elapsed() + (untold.empty() ? 0s : 1s);
        tokens_[token].refused_from = std::min(tokens_[token].refused_from, from);
        center_.world.count(untold.empty() ? "withdrawn everywhere" : "withdrawn at a majority");
      }
    });
  }

  /// As the router does.
  void use(std::uint32_t at, std::size_t token, bool must_answer = false) {
    const auto judge = [this, at, token, must_answer, before = tokens_[token],
                        began_at = center_.world.elapsed()](bool has_all) {
      require(has_all || !must_answer, "a center at rest answers", at, token);
      if (has_all) {
        const std::optional<center::NamedToken> found = access(at).tokens().find(before.listed.name());
        const bool is_taken = found && found->withdrawn_at_us() == 0;
        require(is_taken || !before.is_confirmed || tokens_[token].may_have_ended, "a confirmed token works", at,
                token);
        require(!is_taken || began_at < before.refused_from, "a withdrawn token is refused", at, token);
      }
    };
    const bool is_sure =
        access(at).has_caught_up() && access(at).has_fresh_news() && access(at).tokens().find(std::to_string(token));
    is_sure ? judge(true) : access(at).look_for_token(std::to_string(token), judge);
  }

  /// As a listing does, or a withdrawal by name.
  void look_up(std::uint32_t at, std::size_t token, const std::string& name) {
    access(at).look_for_name(name, [this, at, token](bool has_all) {
      require(!has_all || access(at).tokens().find(std::to_string(token)), "a confirmed token is listed", at, token);
    });
  }

  std::vector<std::string> violations;
  /// Whether lists get from one replica to another. The store's messages are not affected.
  std::function<bool(std::uint32_t, std::uint32_t)> passes = [](std::uint32_t, std::uint32_t) { return true; };

 private:
  struct Token {
    center::NamedToken listed;
    bool is_confirmed = false;
    bool may_have_ended = false;
    Duration refused_from = Duration::max();
  };

  [[nodiscard]] fs::path file_of(std::uint32_t at) const { return node::named_tokens_file(keys_, at); }
  node::Access& access(std::uint32_t at) { return *static_cast<node::Access*>(center_.replica(at).user.get()); }

  static center::NamedTokens list_of(const center::NamedToken& token) {
    center::NamedTokens list;
    *list.add_tokens() = token;
    return list;
  }

  std::shared_ptr<void> start(std::uint32_t at, ReplicatedStore& store) {
    old_lists_[at].push_back(read_file_if_there(file_of(at)));
    node::NodeConfig config;
    config.self = SimulatedCenter::id(at);
    config.federation.membership.centers = {{config.self.center, "area-1", center_.size()}};
    config.keys_dir = keys_;
    const auto send = [this, at, &link = network_.link(config.self)](ReplicaId to,
                                                                     const center::AccessMessage& message) {
      if (passes(at, to.index)) {
        link.send(std::array{to}, message);
      }
      return link.connected(to);
    };
    auto access = std::make_shared<node::Access>(config, center_.machine(at), store, send, &Duration::max);
    network_.listen(config.self, [receiver = access.get()](ReplicaId from, const center::AccessMessage& message) {
      receiver->receive(from, message.SerializeAsString(), true);
    });
    return access;
  }

  void require(bool holds, std::string_view what, std::uint32_t at, std::size_t token) {
    if (!holds) {
      violations.push_back(
          fmt::format("at {} ms, not true at replica {}: {} ({})", center_.world.elapsed() / 1ms, at, what, token));
    }
  }

  SimulatedCenter& center_;
  simulation::Random& random_ = center_.world.random();
  simulation::Network<center::AccessMessage> network_{center_.world};
  /// In memory, since each change of a list is synced.
  fs::path keys_ = fs::path("/dev/shm") / fmt::format("tieline-tokens-{}", getpid());
  std::map<std::uint32_t, std::vector<std::string>> old_lists_;
  std::vector<Token> tokens_;
};

std::vector<std::string> violations_in(std::uint32_t replicas, std::uint64_t seed, simulation::Counters& counters) {
  spdlog::set_level(spdlog::level::off);
  SimulatedCenter center({.replicas = replicas, .seed = seed});
  TokenWorkload workload(center);
  if (!center.start_all()) {
    return {"a center without faults does not serve"};
  }
  center.world.run_for(2s);
  simulation::Random& random = center.world.random();
  center.world.conditions().loss = random.pick(std::array{0.0, 0.02, 0.2});
  center.world.conditions().late = random.pick(std::array{0.0, 0.02, 0.2});
  const double fault_chance = random.pick(std::array{0.02, 0.06, 0.15});
  Faults faults(center, seed % 2 == 0, false);
  faults.disk_replaced = std::bind_front(&TokenWorkload::replace_list, &workload);
  for (int step = 0; step < 400; ++step) {
    faults.tend();
    workload.step();
    center.world.run_for(random.between(0ms, random.chance(0.5) ? 1ms : 120ms));
    if (random.chance(fault_chance)) {
      faults.strike();
    }
  }
  faults.end();
  if (!center.start_all(10s)) {
    return {"not healthy after the faults have ended"};
  }
  center.world.run_for(25s);
  workload.use_all();
  for (const auto& [what, count] : center.world.counters()) {
    counters[what] += count;
  }
  return workload.violations;
}

void expect_no_violation(std::uint32_t replicas) {
  const std::uint64_t first = from_environment("TIELINE_FIRST_SEED", 0);
  simulation::Counters counters;
  for (std::uint64_t seed = first; seed < first + from_environment("TIELINE_SEEDS", 100); ++seed) {
    EXPECT_THAT(violations_in(replicas, seed, counters), testing::IsEmpty()) << "seed " << seed;
  }
  for (const char* path :
       {"token confirmed", "withdrawn everywhere", "withdrawn at a majority", "old disk", "empty disk"}) {
    EXPECT_GT(counters[path], 0) << path << " never ran";
  }
}

TEST(SeededFaults, TokensOfThreeReplicas) {
  expect_no_violation(3);
}

TEST(SeededFaults, AnEmptiedReplicaHelpsNobodyToDenyAToken) {
  SimulatedCenter center({});
  TokenWorkload workload(center);
  ASSERT_TRUE(center.start_all());
  center.world.run_for(2s);
  center.isolate(2);
  workload.add(0);
  center.world.run_for(3s);
  ASSERT_EQ(center.world.counters().at("token confirmed"), 1);

  center.machine(0).crash();
  center.machine(1).crash();
  workload.replace_list(1, true);
  center.restart_with(1, {});
  center.world.heal();
  workload.use(2, 0);
  center.world.run_for(3s);
  EXPECT_THAT(workload.violations, testing::IsEmpty());
}

TEST(SeededFaults, ATokenIsNotDeniedWhileItsLastHolderIsUnheard) {
  SimulatedCenter center({});
  TokenWorkload workload(center);
  ASSERT_TRUE(center.start_all());
  center.world.run_for(2s);
  workload.passes = [](std::uint32_t /*from*/, std::uint32_t to) { return to != 2; };
  workload.add(0);
  center.world.run_for(3s);
  ASSERT_EQ(center.world.counters().at("token confirmed"), 1);

  center.machine(1).crash();
  workload.replace_list(1, true);
  workload.passes = [](std::uint32_t from, std::uint32_t /*to*/) { return from != 0; };
  center.world.run_for(1s);
  center.restart_with(1, {});
  center.world.run_for(10s);
  for (const std::uint32_t at : {1, 2}) {
    workload.use(at, 0);
    workload.look_up(at, 0, "");
    workload.look_up(at, 0, "0");
  }
  center.world.run_for(10s);

  workload.passes = [](std::uint32_t, std::uint32_t) { return true; };
  workload.use_all();
  EXPECT_THAT(workload.violations, testing::IsEmpty());
}

TEST(SeededFaults, TokensOfFiveReplicas) {
  expect_no_violation(5);
}

}  // namespace
}  // namespace tieline::store
