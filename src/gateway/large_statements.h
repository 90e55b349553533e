// Runs a request inside a Work, and sees it through if memory runs short: see
// docs/internals/fairness.md.
#pragma once

#include <chrono>
#include <functional>

#include "base/bytes.h"
#include "base/work.h"
#include "gateway/admission.h"
#include "gateway/waiter.h"
#include "proto/cuboid.pb.h"

namespace shellcube::gateway {

// Thread-safety: any thread but a network thread.
class LargeStatements {
 public:
  // Gives the encoded answer to a request, or to a part of it.
  using Execute = std::function<Result<Bytes>(const pb::Cuboid& request)>;

  explicit LargeStatements(std::chrono::milliseconds patience = kLongPatience)
      : patience_(patience) {}

  // A request that is too large for some member runs in parts. One that other statements leave no
  // room for waits for its turn, and runs again. It is code::kOutOfMemory once its waits come to
  // the patience.
  Result<Bytes> Run(const Owner& owner, const pb::Cuboid& request, Waiter& waiter,
                    const Execute& execute);

  [[nodiscard]] std::size_t waiting() const { return crowded_.waiting(); }

 private:
  const std::chrono::milliseconds patience_;
  // With two, a statement of hours doesn't hold up all the rest, and more would only crowd each
  // other again.
  Admission crowded_{2, patience_};
};

}  // namespace shellcube::gateway
