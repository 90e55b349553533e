#include "gateway/admission.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "base/work.h"
#include "gateway/fake_waiter.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

TEST(Admission, PlacesGoInOrderOfArrivalPastThoseWhoLeft) {
  Admission admission(1, 1h);
  FakeWaiter first;
  Admission::Place place = admission.Enter(first).value();
  std::array<FakeWaiter, 3> waiters;
  std::string order;
  std::vector<std::jthread> threads;
  for (std::size_t i = 0; i < waiters.size(); ++i) {
    threads.emplace_back([&, i] {
      if (const auto entered = admission.Enter(waiters.at(i))) order += std::to_string(i);
    });
    waiters.at(i).waiting.wait();
  }
  waiters[1].cancelled = true;
  threads[1].join();
  EXPECT_EQ(admission.waiting(), 2);
  place.reset();
  threads.clear();
  EXPECT_EQ(order, "02");
  EXPECT_EQ(admission.running(), 0);
}

TEST(Admission, AUserWithNoPlaceGoesAheadOfOneWhoHasSome) {
  Admission admission(2, 1h);
  const auto enter = [&](std::uint64_t user, FakeWaiter& waiter) {
    return Work({.user = user}).Run([&] { return admission.Enter(waiter); }).value();
  };
  std::array<FakeWaiter, 4> waiters;
  const Admission::Place kept = enter(1, waiters[0]);
  Admission::Place freed = enter(1, waiters[3]);
  std::string order;
  std::vector<std::jthread> threads;
  for (const std::uint64_t user : {1, 2}) {
    threads.emplace_back([&, user] {
      const Admission::Place place = enter(user, waiters.at(user));
      order += std::to_string(user);
    });
    waiters.at(user).waiting.wait();
  }
  freed.reset();
  threads.clear();
  EXPECT_EQ(order, "21");
}

TEST(Admission, TooLongAWaitIsAClearError) {
  Admission admission(0, 1ms);
  FakeWaiter waiter;
  EXPECT_TRUE(admission.Enter(waiter).error_or(Error()).Is(code::kOverloaded));
  EXPECT_EQ(admission.waiting(), 0);
}

}  // namespace
}  // namespace shellcube::gateway
