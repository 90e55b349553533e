#include "gateway/admission.h"

#include <algorithm>
#include <format>

#include "base/work.h"

namespace shellcube::gateway {

Result<Admission::Place> Admission::Enter(Waiter& waiter) {
  const std::uint64_t user = Work::Current() != nullptr ? Work::Current()->owner().user : 0;
  const Work::Outside waiting;
  std::unique_lock lock(mutex_);
  if (running_ < places_) {
    ++running_;
    ++places_of_users_[user];
    return Place(this, {user});
  }
  Waiter::Slot<void> turn(waiter);
  queue_.push_back({user, &turn});
  lock.unlock();
  const std::optional<Status> waited = waiter.Take(turn, Waiter::Clock::now() + patience_);

  lock.lock();
  const bool given_a_place = queue_.remove({user, &turn}) == 0;
  lock.unlock();
  Place place(given_a_place ? this : nullptr, {user});
  if (waited) SC_TRY(*waited);
  if (place) return place;
  return Fail(code::kOverloaded,
              std::format("the query waited {} s behind {} {} that are running",
                          patience_ / std::chrono::seconds(1), places_, holders_),
              "Try again later, or add nodes.");
}

void Admission::Leave(std::uint64_t user) {
  const Work::Outside sharing;
  const std::scoped_lock lock(mutex_);
  if (--places_of_users_[user] == 0) places_of_users_.erase(user);
  if (queue_.empty()) {
    --running_;
    return;
  }
  const auto next = std::ranges::min_element(queue_, {}, [this](const Waiting& waiting) {
    const auto found = places_of_users_.find(waiting.user);
    return found == places_of_users_.end() ? 0 : found->second;
  });
  ++places_of_users_[next->user];
  next->turn->Fill({});
  queue_.erase(next);
}

std::size_t Admission::waiting() const {
  const std::scoped_lock lock(mutex_);
  return queue_.size();
}

}  // namespace shellcube::gateway
