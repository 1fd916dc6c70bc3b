#include "base/abandonment.hpp"

#include <utility>

namespace tieline {
namespace {

/// Not a std::exception, which others catch.
struct Abandoned {};

thread_local const std::atomic<bool>* current = nullptr;

class Nesting {
 public:
  explicit Nesting(const std::atomic<bool>* wanted) : outer_(std::exchange(current, wanted)) {}
  Nesting(const Nesting&) = delete;
  Nesting& operator=(const Nesting&) = delete;
  ~Nesting() { current = outer_; }

 private:
  const std::atomic<bool>* outer_;
};

}  // namespace

bool run_while_wanted(const std::atomic<bool>* wanted, const std::function<void()>& work) {
  const Nesting nesting(wanted);
  try {
    stop_if_abandoned();
    work();
    return true;
  } catch (const Abandoned&) {
    return false;
  }
}

const std::atomic<bool>* wanted_here() {
  return current;
}

void stop_if_abandoned() {
  if (current != nullptr && !*current) {
    throw Abandoned{};
  }
}

}  // namespace tieline
