#include "store/store.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <format>
#include <set>
#include <thread>

#include "base/file_digest.h"
#include "store/file_name.h"
#include "store/forgetful_file_system.h"

namespace shellcube::store {
namespace {

pb::ShardKey Slice(std::uint32_t id) { return ShardName{1, pb::SHARD_KIND_SLICE, id}.Key(); }

pb::CleanRequest Keeping(const std::vector<std::string>& texts, std::uint64_t horizon) {
  pb::CleanRequest request;
  for (const auto& text : texts) *request.add_keep() = FileNamed(DigestOf(text), 0);
  request.set_horizon(horizon);
  return request;
}

class StoreTest : public testing::Test {
 protected:
  StoreTest() {
    spdlog::set_level(spdlog::level::off);
    Restart();
  }

  void Restart(std::string_view owner = "me") {
    store_ = std::make_unique<Store>(disks_, owner, *file_system_);
  }
  Status Put(const std::string& text, std::uint32_t slice = 1, std::uint64_t change = 1) {
    return store_->Put(change, Slice(slice), DigestOf(text), Bytes::Own(text));
  }
  bool Has(const std::string& text) {
    const auto bytes = store_->Read(DigestOf(text));
    return bytes && bytes->view == text;
  }
  std::size_t DiskOf(const std::string& text) { return store_->Open(DigestOf(text)).value().disk; }
  std::optional<std::uint64_t> TagOf(const std::string& text) {
    pb::InventoryRequest request;
    *request.add_files() = FileNamed(DigestOf(text), 0);
    const pb::Inventory inventory = store_->List(request);
    if (inventory.files().empty()) return std::nullopt;
    return std::ranges::max(inventory.files(), {}, &pb::StoredFile::change).change();
  }
  std::uint64_t Incarnation() { return store_->Describe().incarnation(); }

  std::vector<std::filesystem::path> disks_ = {"a", "b", "c"};
  std::unique_ptr<ForgetfulFileSystem> file_system_ = std::make_unique<ForgetfulFileSystem>();
  std::unique_ptr<Store> store_;
};

class PurgeTest : public StoreTest {
 protected:
  static constexpr std::uint64_t kErasure = 7;

  bool Purge(const std::vector<std::string>& kept, std::uint64_t horizon) {
    pb::CleanRequest order = Keeping(kept, horizon);
    order.set_purged_version(kErasure);
    return store_->Clean(order).complete();
  }
  Status Refill(const std::string& text, const std::function<void()>& while_fetching = [] {}) {
    const FileName name{ShardName::Of(Slice(1)), DigestOf(text), text.size()};
    return store_->Expecting(name, UINT64_MAX, [&] {
      while_fetching();
      return Put(text, 1, 0);
    });
  }
  bool IsPurged() {
    const pb::NodeStatus status = store_->Describe();
    return std::ranges::all_of(status.disks(),
                               [](const auto& disk) { return disk.purged_version() == kErasure; });
  }
};

TEST_F(PurgeTest, WaitsForAWriteThatIsUnderWay) {
  file_system_->during_next_write = [&] {
    EXPECT_FALSE(Purge({}, 10));
    EXPECT_FALSE(IsPurged());
  };
  ASSERT_TRUE(Put("withdrawn", 1, 5));
  EXPECT_FALSE(IsPurged());
  EXPECT_TRUE(Purge({}, 10));
  EXPECT_TRUE(IsPurged());
  EXPECT_EQ(file_system_->FileCount(), 0);
}

TEST_F(PurgeTest, RefusesALateFileOfAnEarlierChange) {
  ASSERT_TRUE(Purge({"kept"}, 10));
  EXPECT_FALSE(Put("withdrawn", 1, 5));
  EXPECT_EQ(file_system_->FileCount(), 0);
  EXPECT_TRUE(Put("kept", 1, 5));
  EXPECT_TRUE(IsPurged());
}

TEST_F(PurgeTest, IsInDoubtAfterARefillThatNoOrderHasKept) {
  ASSERT_TRUE(Purge({"kept"}, 10));
  ASSERT_TRUE(Refill("kept"));
  EXPECT_TRUE(IsPurged());
  ASSERT_TRUE(Refill("withdrawn"));
  EXPECT_FALSE(IsPurged());
  EXPECT_TRUE(Purge({"kept"}, 10));
  EXPECT_TRUE(IsPurged());
  EXPECT_FALSE(Has("withdrawn"));
}

TEST_F(PurgeTest, WaitsForARefillThatIsStillFetching) {
  ASSERT_TRUE(Refill("withdrawn", [&] {
    EXPECT_FALSE(Purge({}, 10));
    EXPECT_FALSE(IsPurged());
  }));
  EXPECT_TRUE(Purge({}, 10));
  EXPECT_TRUE(IsPurged());
  EXPECT_FALSE(Has("withdrawn"));
}

TEST_F(PurgeTest, IsNotPutOffByTheSlowWritesOfLaterChanges) {
  file_system_->during_next_write = [&] { EXPECT_FALSE(Purge({}, 10)); };
  ASSERT_TRUE(Put("withdrawn", 1, 5));
  file_system_->during_next_write = [&] { EXPECT_TRUE(Purge({}, 20)); };
  ASSERT_TRUE(Put("slow", 1, 15));
  EXPECT_TRUE(Put("late", 1, 16));
  EXPECT_TRUE(IsPurged());
  EXPECT_FALSE(Has("withdrawn"));
}

TEST_F(PurgeTest, IsNotPutOffByALaterChangesFileThatIsSpared) {
  file_system_->during_next_write = [&] { Purge({}, 10); };
  ASSERT_TRUE(Put("withdrawn", 1, 5));
  pb::CleanRequest order = Keeping({}, 20);
  order.set_purged_version(kErasure);
  order.mutable_as_of()->set_incarnation(Incarnation());
  order.mutable_as_of()->set_writes(store_->Describe().writes());
  ASSERT_TRUE(Put("late", 1, 15));
  EXPECT_FALSE(store_->Clean(order).complete());
  EXPECT_TRUE(IsPurged());
  EXPECT_FALSE(Has("withdrawn"));
}

TEST_F(StoreTest, SlicesMoveToTheDisksThatOthersHaveLeft) {
  std::vector<std::string> kept;
  for (std::uint32_t slice = 0; slice < 6 * disks_.size(); ++slice) {
    const std::vector texts = {std::format("old {}", slice), std::format("new {}", slice)};
    for (const std::string& text : texts) ASSERT_TRUE(Put(text, slice, 5));
    if (DiskOf(texts[0]) == 0) kept.insert(kept.end(), texts.begin(), texts.end());
  }
  EXPECT_FALSE(store_->EvenDisks());
  store_->Clean(Keeping(kept, 6));
  const std::uint64_t incarnation = Incarnation();
  for (int moves = 0; store_->EvenDisks(); ++moves) ASSERT_LT(moves, 6);
  EXPECT_EQ(Incarnation(), incarnation);

  file_system_->LosePower(0);
  Restart();
  const pb::NodeStatus status = store_->Describe();
  for (const pb::DiskStatus& disk : status.disks()) EXPECT_EQ(disk.files(), 12 / disks_.size());
  for (std::size_t i = 0; i < kept.size(); ++i) {
    EXPECT_TRUE(Has(kept[i]));
    EXPECT_EQ(TagOf(kept[i]), 5);
    EXPECT_EQ(DiskOf(kept[i]), DiskOf(kept[i ^ 1]));
  }
}

TEST_F(StoreTest, TheSlicesThatAreReadAreEvenedOut) {
  const auto slices = static_cast<std::uint32_t>(6 * disks_.size());
  std::vector<std::string> read;
  for (std::uint32_t slice = 0; slice < slices; ++slice) {
    const std::string text = std::to_string(slice);
    ASSERT_TRUE(Put(text, slice));
    if (DiskOf(text) == 0) read.push_back(text);
  }
  EXPECT_FALSE(store_->EvenDisks());
  const pb::Inventory inventory = store_->List();
  for (const pb::StoredFile& file : inventory.files()) {
    const bool is_read = std::ranges::contains(read, std::to_string(file.shard().id()));
    for (int scans = is_read ? 1000 : 50; scans > 0; --scans)
      store_->CountScan(file.shard(), 0, 1, 1);
  }
  for (int moves = 0; store_->EvenDisks(); ++moves) ASSERT_LT(moves, 12);
  std::vector<std::size_t> busy(disks_.size());
  for (const std::string& text : read) ++busy[DiskOf(text)];
  EXPECT_LE(std::ranges::max(busy), std::ranges::min(busy) + 1);
  const pb::NodeStatus status = store_->Describe();
  for (const pb::DiskStatus& disk : status.disks()) EXPECT_EQ(disk.files(), 6);
}

TEST_F(StoreTest, ATagThatIsRaisedDuringAMoveIsKept) {
  std::vector<std::string> kept;
  for (std::uint32_t slice = 0; slice < 60 * disks_.size(); ++slice) {
    const std::string text = std::to_string(slice);
    ASSERT_TRUE(Put(text, slice));
    if (DiskOf(text) == 0) kept.push_back(text);
  }
  store_->Clean(Keeping(kept, 2));
  std::atomic<bool> is_even = false;
  const std::jthread mover([&] {
    while (store_->EvenDisks()) continue;
    is_even = true;
  });
  for (std::uint64_t change = 2; !is_even; ++change) {
    for (const std::string& text : kept) ASSERT_TRUE(Put(text, std::stoi(text), change));
    store_->Clean(Keeping({}, change));
    const pb::Inventory inventory = store_->List();
    std::set<Digest> present;
    for (const pb::StoredFile& file : inventory.files()) present.insert(DigestOf(file.file()));
    ASSERT_EQ(present.size(), kept.size());
  }
}

TEST_F(StoreTest, ShardsStayOnOneDiskAndSpreadEvenly) {
  {
    std::vector<std::jthread> writers;
    for (std::uint32_t slice = 0; slice < 12; ++slice) {
      writers.emplace_back(
          [this, slice] { ASSERT_TRUE(Put(std::format("old {}", slice), slice)); });
    }
  }
  Restart();
  for (std::uint32_t slice = 0; slice < 12; ++slice) {
    ASSERT_TRUE(Put(std::format("new {}", slice), slice));
    EXPECT_EQ(DiskOf(std::format("new {}", slice)), DiskOf(std::format("old {}", slice)));
  }
  const pb::NodeStatus status = store_->Describe();
  for (const pb::DiskStatus& disk : status.disks()) EXPECT_EQ(disk.files(), 8);
}

TEST_F(StoreTest, CleanSparesKeptFilesAndThoseOfLiveChanges) {
  for (const char* text : {"kept", "abandoned", "written again"}) ASSERT_TRUE(Put(text, 1, 5));
  ASSERT_TRUE(Put("live", 1, 7));
  ASSERT_TRUE(Put("written again", 1, 8));
  ASSERT_TRUE(Put("written again", 1, 6));
  const std::uint64_t incarnation = Incarnation();

  const pb::CleanResponse response = store_->Clean(Keeping({"kept"}, 7));
  EXPECT_EQ(response.files(), 1);
  EXPECT_TRUE(response.complete());
  EXPECT_TRUE(Has("kept") && Has("live") && Has("written again"));
  EXPECT_FALSE(Has("abandoned"));
  EXPECT_EQ(Incarnation(), incarnation);
}

TEST_F(StoreTest, ALateOrderSparesWhatWasWrittenSinceWhateverItsTag) {
  for (const char* text : {"abandoned", "written again"}) ASSERT_TRUE(Put(text, 1, 5));
  pb::CleanRequest order = Keeping({}, 9);
  order.mutable_as_of()->set_incarnation(Incarnation());
  order.mutable_as_of()->set_writes(store_->Describe().writes());
  for (const char* text : {"new", "written again"}) ASSERT_TRUE(Put(text, 1, 3));

  EXPECT_FALSE(store_->Clean(order).complete());
  EXPECT_FALSE(Has("abandoned"));
  Restart();
  EXPECT_FALSE(store_->Clean(order).complete());
  EXPECT_TRUE(Has("new") && Has("written again"));
}

TEST_F(StoreTest, WhatWasAcknowledgedSurvivesAPowerLossAtAnyStep) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    file_system_ = std::make_unique<ForgetfulFileSystem>();
    std::mt19937_64 random(seed);
    std::map<std::string, std::uint64_t> tags;  // Of the files that must be there.
    std::set<std::string> deleted;
    std::set<std::string> doubtful;
    for (int life = 0; life < 3; ++life) {
      Restart();
      file_system_->FreezeAfter(static_cast<int>(random() % 80));
      for (int step = 0; step < 20; ++step) {
        const std::string text = std::format("file {}", random() % 8);
        const std::uint64_t change = random() % 20;
        if (random() % 5 != 0) {
          deleted.erase(text);
          if (Put(text, random() % 4, change)) {
            tags[text] = std::max(tags[text], change);
          } else {
            doubtful.insert(text);
          }
          continue;
        }
        std::erase_if(tags, [&](const auto& entry) { return entry.second < change; });
        if (!store_->Clean(Keeping({}, change)).complete()) continue;
        if (TagOf(text) == std::nullopt && !doubtful.contains(text)) deleted.insert(text);
      }
      file_system_->LosePower(random());
      Restart();
      for (const auto& [text, tag] : tags) {
        ASSERT_TRUE(Has(text)) << text;
        ASSERT_GE(TagOf(text), tag) << text;
      }
      for (const std::string& text : deleted) ASSERT_FALSE(Has(text)) << text;
    }
  }
}

TEST_F(StoreTest, ADamagedFileIsSetAsideUntilItIsReplaced) {
  std::vector<Digest> dropped;
  store_->OnDrop([&](const Digest& digest) { dropped.push_back(digest); });
  ASSERT_TRUE(Put("facts"));
  const std::uint64_t incarnation = Incarnation();
  store_->Scrub(DiskOf("facts"), DigestOf("facts"));
  EXPECT_EQ(Incarnation(), incarnation);

  file_system_->FlipFirstByte(DigestOf("facts"));
  store_->Scrub(DiskOf("facts"), DigestOf("facts"));
  EXPECT_NE(Incarnation(), incarnation);
  EXPECT_EQ(dropped, std::vector{DigestOf("facts")});
  EXPECT_EQ(store_->List().files_size(), 0);
  store_->Clean(Keeping({"facts"}, 9));
  EXPECT_EQ(file_system_->FileCount(), 1);

  ASSERT_TRUE(Put("facts"));
  store_->Clean(Keeping({"facts"}, 9));
  EXPECT_TRUE(Has("facts"));
  EXPECT_EQ(file_system_->FileCount(), 1);
}

TEST_F(StoreTest, WritingOverADamagedCopyMendsIt) {
  ASSERT_TRUE(Put("facts"));
  file_system_->FlipFirstByte(DigestOf("facts"));
  ASSERT_TRUE(Put("facts"));
  EXPECT_TRUE(Has("facts"));
}

TEST_F(StoreTest, AFalseAlarmKeepsTheFile) {
  ASSERT_TRUE(Put("facts"));
  const std::uint64_t incarnation = Incarnation();
  store_->ReportCorrupt(DigestOf("facts"));
  EXPECT_TRUE(Has("facts"));
  EXPECT_EQ(Incarnation(), incarnation);
}

TEST_F(StoreTest, ADeadDiskCostsOnlyItsOwnFilesAndMayComeBack) {
  ASSERT_TRUE(Put("one", 1) && Put("two", 2));
  const std::size_t dead = DiskOf("one");
  const std::uint64_t incarnation = Incarnation();
  file_system_->Break(disks_[dead], code::kIo);

  ASSERT_TRUE(Put("more", 1));
  EXPECT_TRUE(Has("two") && Has("more"));
  EXPECT_FALSE(Has("one"));
  EXPECT_NE(Incarnation(), incarnation);
  EXPECT_NE(store_->Describe().disks(static_cast<int>(dead)).failure(), "");
  EXPECT_FALSE(store_->Clean(Keeping({}, 0)).complete());

  file_system_->Break(disks_[dead], "");
  store_->CheckDisks();
  EXPECT_TRUE(Has("one"));
}

TEST_F(StoreTest, AFullDiskIsStillRead) {
  ASSERT_TRUE(Put("one"));
  file_system_->Break(disks_[DiskOf("one")], code::kDiskFull);
  ASSERT_TRUE(Put("two"));
  for (const auto& disk : disks_) file_system_->Break(disk, code::kDiskFull);
  EXPECT_TRUE(Put("three").error().Is(code::kDiskFull));
  Restart();
  EXPECT_TRUE(Has("one") && Has("two"));
}

TEST_F(StoreTest, AWipedDiskChangesTheIncarnation) {
  ASSERT_TRUE(Put("one"));
  const std::uint64_t incarnation = Incarnation();
  file_system_->Wipe(disks_[DiskOf("one")]);
  store_->CheckDisks();
  EXPECT_NE(Incarnation(), incarnation);
  EXPECT_EQ(store_->List().files_size(), 0);
}

TEST_F(StoreTest, OpenLeavesTellingOfALossToTheNextCheck) {
  int drops = 0;
  store_->OnDrop([&](const Digest&) { ++drops; });
  ASSERT_TRUE(Put("one"));
  const std::uint64_t incarnation = Incarnation();
  file_system_->Wipe(disks_[DiskOf("one")]);
  EXPECT_FALSE(store_->Open(DigestOf("one")));
  EXPECT_EQ(drops, 0);
  store_->CheckDisks();
  EXPECT_EQ(drops, 1);
  EXPECT_NE(Incarnation(), incarnation);
}

TEST_F(StoreTest, AnotherOwnersDisksAreLeftAlone) {
  ASSERT_TRUE(Put("mine"));
  Restart("you");
  EXPECT_TRUE(store_->Describe().disks(0).failure().contains("owner-me"));
  EXPECT_FALSE(Put("yours"));
  EXPECT_EQ(store_->Clean(Keeping({}, 9)).files(), 0);
  Restart("me");
  EXPECT_TRUE(Has("mine"));
}

TEST(FileName, OnlyOurOwnNamesAreTaken) {
  const FileName name{.shard = {3, 1, 77}, .digest = {1, ~0ULL}, .bytes = 12, .change = 99};
  EXPECT_EQ(FileName::Parse(name.Text()), name);
  for (const std::string& other : {name.Text() + "~", "0" + name.Text(), std::string("notes")}) {
    EXPECT_EQ(FileName::Parse(other), std::nullopt) << other;
  }
}

}  // namespace
}  // namespace shellcube::store
