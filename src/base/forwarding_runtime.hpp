#pragma once

#include "base/ports.hpp"

namespace tieline {

/// The base of a runtime that schedules computations in its own way, and leaves all else to another.
class ForwardingRuntime : public Runtime {
 public:
  explicit ForwardingRuntime(Runtime& inner) : inner_(inner) {}

  [[nodiscard]] Instant now() const final { return inner_.now(); }
  [[nodiscard]] Duration since_boot() const final { return inner_.since_boot(); }
  [[nodiscard]] WallTime wall_time() const final { return inner_.wall_time(); }
  [[nodiscard]] WallTime surely_past() const final { return inner_.surely_past(); }
  std::uint64_t random() final { return inner_.random(); }
  [[nodiscard]] double load() const final { return inner_.load(); }
  void after(Duration delay, Task task) final { inner_.after(delay, std::move(task)); }

 protected:
  [[nodiscard]] Runtime& inner() const { return inner_; }

 private:
  Runtime& inner_;
};

}  // namespace tieline
