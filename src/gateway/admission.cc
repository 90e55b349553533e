#include "gateway/admission.h"

#include <format>

namespace shellcube::gateway {

Result<Admission::Place> Admission::Enter(Waiter& waiter) {
  std::unique_lock lock(mutex_);
  if (running_ < places_) {
    ++running_;
    return Place(this);
  }
  Waiter::Slot<void> turn(waiter);
  queue_.push_back(&turn);
  lock.unlock();
  const std::optional<Status> waited = waiter.Take(turn, Waiter::Clock::now() + patience_);

  lock.lock();
  const bool given_a_place = queue_.remove(&turn) == 0;
  lock.unlock();
  Place place(given_a_place ? this : nullptr);
  if (waited) SC_TRY(*waited);
  if (place) return place;
  return Fail(code::kOverloaded,
              std::format("the query waited {} behind {} that are running", patience_, places_),
              "Try again later, or add nodes.");
}

void Admission::Leave() {
  const std::scoped_lock lock(mutex_);
  if (queue_.empty()) {
    --running_;
    return;
  }
  queue_.front()->Fill({});
  queue_.pop_front();
}

std::size_t Admission::waiting() const {
  const std::scoped_lock lock(mutex_);
  return queue_.size();
}

}  // namespace shellcube::gateway
