#include "node/storage/disk_keeper.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <future>
#include <thread>

#include "store/file_name.h"
#include "store/forgetful_file_system.h"

namespace shellcube::node {
namespace {

class HangingFileSystem final : public store::ForgetfulFileSystem {
 public:
  Result<std::vector<Entry>> List(const Path& folder) override {
    if (*folder.begin() == "a" && is_hung) {
      ++stuck;
      is_hung.wait(true);
    }
    return ForgetfulFileSystem::List(folder);
  }

  void Resume() {
    is_hung = false;
    is_hung.notify_all();
  }

  std::atomic<bool> is_hung = false;
  std::atomic<int> stuck = 0;
};

TEST(DiskKeeperTest, AHungDiskDelaysNoOtherAndIsOutOfUseUntilItAnswers) {
  spdlog::set_level(spdlog::level::off);
  HangingFileSystem disks;
  store::Store store({"a", "b"}, "me", disks);
  const auto put = [&](std::uint32_t slice, std::string_view text) {
    return store.Put(1, store::ShardName{1, pb::SHARD_KIND_SLICE, slice}.Key(), DigestOf(text),
                     Bytes::Own(std::string(text)));
  };
  ASSERT_TRUE(put(1, "on a") && put(2, "on b"));
  ASSERT_EQ(store.Open(DigestOf("on a")).value().disk, 0);

  DiskKeeper keeper(store);
  const absl::Cleanup resume = [&] { disks.Resume(); };
  const auto tick_until = [&](const auto& condition) {
    for (int tick = 0; tick < 3000 && !condition(); ++tick) {
      keeper.Tick();
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    return condition();
  };
  const auto is_in_use = [&] { return store.Describe().disks(0).failure().empty(); };
  disks.is_hung = true;
  disks.FlipFirstByte(DigestOf("on b"));
  EXPECT_TRUE(tick_until([&] { return store.Describe().damaged_files() == 1; }));

  const std::uint64_t incarnation = store.Describe().incarnation();
  ASSERT_TRUE(tick_until([&] { return !is_in_use(); }));
  EXPECT_NE(store.Describe().incarnation(), incarnation);
  EXPECT_FALSE(store.Open(DigestOf("on a")));
  ASSERT_TRUE(put(1, "more"));
  EXPECT_EQ(store.Open(DigestOf("more")).value().disk, 1);

  disks.Resume();
  EXPECT_TRUE(tick_until(is_in_use));
  EXPECT_TRUE(store.Read(DigestOf("on a")));
}

TEST(DiskKeeperTest, TheScrubKeepsToItsPaceFromTheStart) {
  store::ForgetfulFileSystem disks;
  store::Store store({"a"}, "me", disks);
  const Bytes run = Bytes::Own(std::string(17 << 20, 'x'));
  const store::ShardName slice{1, pb::SHARD_KIND_SLICE, 1};
  ASSERT_TRUE(store.Put(1, slice.Key(), DigestOf(run.view), run));
  {
    DiskKeeper brief(store);  // Its end waits for the round that is under way.
    for (int tick = 0; tick < 4; ++tick) brief.Tick();
  }
  EXPECT_EQ(store.Describe().scrubbed_bytes(), 0);
  DiskKeeper keeper(store);
  for (int tick = 0; tick < 3000 && store.Describe().scrubbed_bytes() == 0; ++tick) {
    keeper.Tick();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  EXPECT_EQ(store.Describe().scrubbed_bytes(), run.view.size());
}

TEST(DiskKeeperTest, ADiskWhoseSyncsHangIsOutOfUseUntilTheyReturn) {
  spdlog::set_level(spdlog::level::off);
  store::ForgetfulFileSystem disks;
  store::Store store({"a"}, "me", disks);
  const auto put = [&] {
    const store::ShardName slice{1, pb::SHARD_KIND_SLICE, 1};
    return store.Put(1, slice.Key(), DigestOf("facts"), Bytes::Own("facts"));
  };
  DiskKeeper keeper(store);
  const auto tick_until = [&](const auto& condition) {
    for (int tick = 0; tick < 3000 && !condition(); ++tick) {
      keeper.Tick();
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    return condition();
  };
  disks.is_stalled = true;
  auto stuck = std::async(std::launch::async, put);
  absl::Cleanup resume = [&] {
    disks.is_stalled = false;
    disks.is_stalled.notify_all();
  };

  ASSERT_TRUE(tick_until([&] { return store.Describe().disks(0).failure() == "it hangs"; }));
  EXPECT_FALSE(stuck.get());
  EXPECT_FALSE(put());

  std::move(resume).Invoke();
  ASSERT_TRUE(tick_until(
      [&] { return !store.HasHungDisk() && store.Describe().disks(0).failure().empty(); }));
  EXPECT_TRUE(put());
}

TEST(DiskKeeperTest, WritersAndCleanersGoOnOnceAHungDiskIsGivenUp) {
  spdlog::set_level(spdlog::level::off);
  HangingFileSystem disks;
  store::Store store({"a", "b"}, "me", disks);
  disks.is_hung = true;
  auto put = std::async(std::launch::async, [&] {
    const store::ShardName slice{1, pb::SHARD_KIND_SLICE, 1};
    return store.Put(1, slice.Key(), DigestOf("facts"), Bytes::Own("facts"));
  });
  auto clean = std::async(std::launch::async, [&] { return store.Clean({}); });
  const absl::Cleanup resume = [&] { disks.Resume(); };
  while (disks.stuck < 2) std::this_thread::yield();

  store.GiveUpDisk(0);
  ASSERT_EQ(put.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  ASSERT_EQ(clean.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  EXPECT_TRUE(put.get());
  EXPECT_EQ(store.Open(DigestOf("facts")).value().disk, 1);
  EXPECT_FALSE(clean.get().complete());
}

// Its listing of the files doesn't end until it is told to.
class EndlessFileSystem final : public store::ForgetfulFileSystem {
 public:
  Result<std::vector<Entry>> List(const Path& folder) override {
    while (folder != "a" && is_endless) {
      if (is_answering) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
        store::Watchdog::NoteProgress();
      }
      ++turns;
    }
    return ForgetfulFileSystem::List(folder);
  }

  bool is_answering = false;  // Otherwise it needs only the processor.
  std::atomic<bool> is_endless = false;
  std::atomic<std::uint64_t> turns = 0;
};

TEST(DiskKeeperTest, ALongCheckNeitherCondemnsItsDiskNorHoldsUpOthersWork) {
  for (const bool is_answering : {false, true}) {
    EndlessFileSystem disks;
    disks.is_answering = is_answering;
    store::Store store({"a"}, "me", disks);
    const auto put = [&](const std::string& text) {
      const store::ShardName slice{1, pb::SHARD_KIND_SLICE, 1};
      return store.Put(1, slice.Key(), DigestOf(text), Bytes::Own(text)).has_value();
    };
    ASSERT_TRUE(put("facts"));
    const std::uint64_t incarnation = store.Describe().incarnation();
    {
      DiskKeeper keeper(store);
      std::future<bool> used;
      const absl::Cleanup end = [&] { disks.is_endless = false; };
      disks.is_endless = true;
      for (int tick = 0; tick < 3 * store::Watchdog::kLooksUntilHung; ++tick) {
        keeper.Tick();
        for (const std::uint64_t turns = disks.turns; disks.turns < turns + 2;) {
          std::this_thread::yield();
        }
      }
      ASSERT_EQ(store.Describe().disks(0).failure(), "");
      used = std::async(std::launch::async,
                        [&] { return store.Read(DigestOf("facts")) && put("more"); });
      ASSERT_EQ(used.wait_for(std::chrono::minutes(1)), std::future_status::ready);
      EXPECT_TRUE(used.get());
    }
    EXPECT_EQ(store.List().files_size(), 2);
    EXPECT_EQ(store.Describe().incarnation(), incarnation);
  }
}

TEST(DiskKeeperTest, ADiskIsStillReadWhileOnlyAWriteHangs) {
  spdlog::set_level(spdlog::level::off);
  store::ForgetfulFileSystem disks;
  store::Store store({"a"}, "me", disks);
  const auto put = [&](const std::string& text) {
    const store::ShardName slice{1, pb::SHARD_KIND_SLICE, 1};
    return store.Put(1, slice.Key(), DigestOf(text), Bytes::Own(text));
  };
  ASSERT_TRUE(put("facts"));
  DiskKeeper keeper(store);
  disks.is_stalled = true;
  auto stuck = std::async(std::launch::async, put, "more");
  const absl::Cleanup resume = [&] {
    disks.is_stalled = false;
    disks.is_stalled.notify_all();
  };
  while (stuck.wait_for(std::chrono::milliseconds(20)) != std::future_status::ready) keeper.Tick();
  EXPECT_FALSE(stuck.get());
  EXPECT_EQ(store.Describe().disks(0).failure(), "it hangs");
  EXPECT_TRUE(store.Read(DigestOf("facts")));
  EXPECT_FALSE(store.Clean({}).complete());
}

}  // namespace
}  // namespace shellcube::node
