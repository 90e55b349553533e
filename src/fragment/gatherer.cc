#include "fragment/gatherer.h"

#include <utility>

namespace shellcube::fragment {

Status Gatherer::Add(Facts facts, const Sink& sink) {
  if (facts.rows == 0) return {};
  if (facts.rows >= wanted_rows_ && FollowsSchema(schema_, facts)) return sink(facts);
  std::unique_lock lock(mutex_);
  waiting_rows_ += facts.rows;
  waiting_.push_back(std::move(facts));
  return waiting_rows_ >= wanted_rows_ ? Flush(std::move(lock), sink) : Status();
}

Status Gatherer::Flush(const Sink& sink) { return Flush(std::unique_lock(mutex_), sink); }

Status Gatherer::Flush(std::unique_lock<std::mutex> lock, const Sink& sink) {
  std::vector<Facts> parts = std::exchange(waiting_, {});
  waiting_rows_ = 0;
  lock.unlock();
  if (parts.empty()) return {};
  const Facts facts = ConcatenateAndFree(schema_, std::move(parts));
  return sink(facts);
}

}  // namespace shellcube::fragment
