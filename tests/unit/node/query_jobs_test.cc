// A scan whose lanes run out of memory starts again in one, and keeps nothing of its first try.
#include "node/query/query_jobs.h"

#include <gtest/gtest.h>

#include <latch>

#include "base/file_digest.h"
#include "cluster/gather/routes.h"
#include "fragment/random_facts.h"
#include "fragment/run_builder.h"
#include "store/forgetful_file_system.h"

namespace shellcube::node {
namespace {

// It asks for a count, and finds the first slice too large.
class CountAsker final : public Asker {
 public:
  CountAsker() {
    pb::Cuboid cuboid;
    cuboid.add_aggregates()->set_function(pb::Aggregate::COUNT);
    cuboid.add_sets()->add_aggregates(0);
    cuboid_ = cluster::Payload::Of(cuboid);
  }

  [[nodiscard]] const cluster::Payload& cuboid() const override { return cuboid_; }
  [[nodiscard]] const std::atomic<bool>& cancelled() const override { return cancelled_; }
  void OnCancel(std::function<void()> /*task*/) override {}
  [[nodiscard]] Status CheckProgress(std::uint64_t /*memory_bytes*/) const override {
    return std::exchange(has_room_, true) ? Status() : Fail(code::kOutOfMemory, "too large");
  }
  Status Answer(pb::ScanReply /*reply*/, const pb::Cuboid& /*cuboid*/,
                query::Partial partial) override {
    count = partial.tables[0].aggregates[0].column.values[0];
    return {};
  }
  void Decline(const Result<pb::ScanReply>& why) override { ADD_FAILURE() << why.error().cause; }

  std::int64_t count = 0;

 private:
  cluster::Payload cuboid_;
  std::atomic<bool> cancelled_ = false;
  mutable bool has_room_ = false;
};

TEST(SecondTry, CountsOnceASliceThatWasAboutToWaitForItsDisk) {
  store::ForgetfulFileSystem files;
  store::Store store({"a"}, "me", files);
  testing::RandomTable table(3);
  pb::PrepareRequest request;
  request.set_version(1);
  pb::Parcel& parcel = *request.add_parcels();
  for (const std::uint32_t rows : {100, 20}) {
    const fragment::Facts facts = table.Make(rows, 50);
    const std::string bytes = fragment::BuildRun(table.schema, table.layout,
                                                 fragment::Concatenate(table.schema, {&facts, 1}));
    pb::Shard& shard = *parcel.add_shards();
    shard.mutable_key()->set_kind(pb::SHARD_KIND_SLICE);
    shard.mutable_key()->set_id(1 + parcel.shards_size());
    *shard.add_files() = FileNamed(DigestOf(bytes), bytes.size());
    store.Put(1, shard.key(), DigestOf(bytes), Bytes::Own(std::string(bytes))).value();
  }
  ParcelCache cache(store, 1 << 20);
  cache.Prepare(request);
  CachedShards slices;
  JointSlices joints;
  ASSERT_TRUE(cache.Find(cluster::DigestOf(parcel), slices, joints));

  const QueryScheduler unused({});
  DiskQueues disks(store);
  const auto asker = std::make_shared<CountAsker>();
  const auto job = MakeScanJob({.asker = asker, .scheduler = unused, .disks = disks}, store, slices,
                               {.lanes = 2, .memory_bytes = 1 << 30});
  Work work(Owner{});
  ASSERT_TRUE(slices[0]->Open());
  ASSERT_FALSE(job->Step(0, 0, work));
  ASSERT_FALSE(job->Step(1, 1, work));  // Its slice isn't open.
  ASSERT_FALSE(job->Finish(work));

  for (const auto& slice : slices) slice->Open().value()->residence = Residence::kResident;
  for (std::size_t step = 0; step < slices.size();) {
    ASSERT_TRUE(job->Step(step, 0, work));
    if (QueryJob::Wait wait = job->TakeWait(step)) {
      const auto resumed = std::make_shared<std::latch>(1);
      wait([resumed] { resumed->count_down(); });
      resumed->wait();
    } else {
      ++step;
    }
  }
  ASSERT_TRUE(job->Finish(work));
  EXPECT_EQ(asker->count, 120);
}

// In each try, step 0 waits once. Step 1 fails the first try.
class TwoTries final : public QueryJob {
 public:
  [[nodiscard]] bool cancelled() const override { return false; }
  bool Step(std::size_t step, std::size_t /*lane*/, Work& /*work*/) override {
    if (step == 0) ++runs_of_first_step;
    if (step == 1 && tries_ == 2) waits_again.count_down();
    return step == 0 || tries_ == 2;
  }
  Wait TakeWait(std::size_t step) override {
    if (step != 0 || resumes.size() == tries_) return nullptr;
    return [this](const Resume& resume) { resumes.push_back(resume); };
  }
  bool Finish(Work& /*work*/) override {
    if (++tries_ == 2) return false;
    ended.count_down();
    return true;
  }

  std::atomic<int> runs_of_first_step = 0;
  std::vector<Resume> resumes;
  std::latch waits_again{1};
  std::latch ended{1};

 private:
  std::size_t tries_ = 1;
};

TEST(SecondTry, IsNotResumedByWhatTheFirstWaitedFor) {
  QueryScheduler scheduler({.threads = 1});
  const auto job = std::make_shared<TwoTries>();
  ASSERT_TRUE(scheduler.Submit(job, {.steps = 2}));
  job->waits_again.wait();
  job->resumes[0]();
  // The only thread would go on with the older job first.
  const auto later = std::make_shared<TwoTries>();
  ASSERT_TRUE(scheduler.Submit(later, {.steps = 2, .arrival = QueryScheduler::Clock::now()}));
  later->waits_again.wait();
  EXPECT_EQ(job->runs_of_first_step, 2);
  for (const auto& one : {job, later}) {
    one->resumes[1]();
    one->ended.wait();
    EXPECT_EQ(one->runs_of_first_step, 3);
  }
}

}  // namespace
}  // namespace shellcube::node
