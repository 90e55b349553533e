#include "postgres/pure/shared_sync.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <latch>
#include <mutex>
#include <thread>
#include <vector>

namespace shellcube::postgres {
namespace {

using namespace std::chrono_literals;

struct File {
  // Makes durable what had been written when it began.
  bool Sync() {
    const int before = written;
    std::this_thread::sleep_for(1ms);
    const std::scoped_lock lock(mutex);
    durable = std::max(durable.load(), before);
    ++syncs;
    return true;
  }

  std::mutex mutex;
  std::atomic<int> written = 0;
  std::atomic<int> durable = 0;
  int syncs = 0;
};

TEST(SharedSync, EveryWriteIsDurableInItsOwnFileAndSomeShareASync) {
  SharedSync shared;
  std::array<File, 2> files;
  std::vector<std::jthread> writers;
  for (std::size_t writer = 0; writer < 16; ++writer) {
    writers.emplace_back([&, inode = writer % files.size()] {
      File& file = files[inode];
      for (int round = 0; round < 30; ++round) {
        const int own = ++file.written;
        EXPECT_TRUE(shared.Await(inode, [&] { return file.Sync(); }));
        EXPECT_GE(file.durable, own);
      }
    });
  }
  writers.clear();
  EXPECT_LT(files[0].syncs + files[1].syncs, files[0].written + files[1].written);
}

TEST(SharedSync, ASyncThatHangsHoldsUpNoOther) {
  SharedSync shared;
  std::latch begun(1);
  std::latch released(1);
  const auto hang = [&] {
    begun.count_down();
    released.wait();
    return true;
  };
  const std::jthread hanging([&] { shared.Await(1, hang); });
  begun.wait();
  File file;
  EXPECT_TRUE(shared.Await(1, [&] { return file.Sync(); }));
  EXPECT_EQ(file.syncs, 1);
  released.count_down();
}

TEST(SharedSync, AfterAFailureEachAsksItsOwnDescriptor) {
  SharedSync shared;
  EXPECT_FALSE(shared.Await(1, [] { return false; }));
  File file;
  std::vector<std::jthread> writers;
  for (int writer = 0; writer < 16; ++writer)
    writers.emplace_back([&] { shared.Await(1, [&] { return file.Sync(); }); });
  writers.clear();
  EXPECT_EQ(file.syncs, 16);
}

}  // namespace
}  // namespace shellcube::postgres
