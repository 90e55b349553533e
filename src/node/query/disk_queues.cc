#include "node/query/disk_queues.h"

#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "base/paging.h"
#include "cluster/runtime/metrics.h"
#include "node/workers.h"

namespace shellcube::node {
namespace {

// A scan's read may wait for one of these, which takes about as long as a seek.
constexpr std::size_t kFillBytes = 2 << 20;

// Absent joins neighbours, which may be in two mappings.
std::vector<std::string_view> PartsIn(std::string_view file,
                                      const std::vector<std::string_view>& ranges) {
  std::vector<std::string_view> parts;
  for (const std::string_view range : ranges) {
    const char* begin = std::max(file.begin(), range.begin(), std::less());
    const char* end = std::min(file.end(), range.end(), std::less());
    if (std::less()(begin, end)) parts.emplace_back(begin, end);
  }
  return parts;
}

// Calls `done` once every disk has read its part, or failed.
struct Outcome {
  Outcome(std::size_t disks, std::function<void(Status)> done)
      : disks_left(disks), done(std::move(done)) {}

  void Add(const Status& of_disk) {
    if (!of_disk && !has_failed.exchange(true)) status = of_disk;
    if (--disks_left == 0) done(status);
  }

  std::atomic<std::size_t> disks_left;
  std::atomic<bool> has_failed = false;
  Status status;
  std::function<void(Status)> done;
};

}  // namespace

// One thread is enough, since a task announces all its ranges before it waits for the first.
class DiskQueues::Queue {
 public:
  using Task = std::move_only_function<void()>;

  void Post(Task task, bool is_urgent = true) {
    const std::scoped_lock lock(mutex_);
    if (!worker_) return;
    (is_urgent ? urgent_ : spare_).push_back(std::move(task));
    worker_->Post([this] { Next()(); });
  }

  void Stop() {
    std::unique_lock lock(mutex_);
    const std::unique_ptr<Workers> worker = std::move(worker_);
    lock.unlock();
  }

 private:
  Task Next() {
    const std::scoped_lock lock(mutex_);
    std::deque<Task>& tasks = urgent_.empty() ? spare_ : urgent_;
    Task task = std::move(tasks.front());
    tasks.pop_front();
    return task;
  }

  std::mutex mutex_;
  std::deque<Task> urgent_;
  std::deque<Task> spare_;
  std::unique_ptr<Workers> worker_ = std::make_unique<Workers>("read", 1, Priority::kNormal);
};

DiskQueues::DiskQueues(store::Store& store) : store_(store) {
  // The last is for shards that no disk has, which fail without touching one.
  for (int disk = 0; disk <= store.Describe().disks_size(); ++disk) {
    queues_.push_back(std::make_unique<Queue>());
  }
}

DiskQueues::~DiskQueues() { Stop(); }

void DiskQueues::Stop() {
  for (const auto& queue : queues_) queue->Stop();
}

void DiskQueues::Open(std::shared_ptr<CachedShard> shard, IsWanted is_wanted,
                      std::function<void(Result<ShardReading>)> done) {
  const std::optional<std::size_t> disk =
      shard->files().empty() ? std::nullopt : store_.DiskOf(shard->files().back());
  queues_[disk.value_or(queues_.size() - 1)]->Post(
      [shard = std::move(shard), is_wanted = std::move(is_wanted), done = std::move(done)] {
        if (is_wanted()) done(shard->has_room() ? shard->Open() : nullptr);
      });
}

void DiskQueues::Read(const ShardReading& shard, const std::vector<std::string_view>& ranges,
                      const IsWanted& is_wanted, std::function<void(Status)> done) {
  static auto& waits = metrics::Counter("node_disk_waits_total", "Times that a scan stood aside");
  waits.Increment();
  using OfFiles = std::vector<std::vector<std::string_view>>;
  std::map<std::size_t, OfFiles> by_disk;
  for (const store::OpenFile& file : shard->files) {
    std::vector<std::string_view> own = PartsIn(file.mapping->view(), ranges);
    if (!own.empty()) by_disk[file.disk].push_back(std::move(own));
  }
  SC_CHECK(!by_disk.empty());
  const auto outcome = std::make_shared<Outcome>(by_disk.size(), std::move(done));
  for (auto& [disk, files] : by_disk) {
    const auto read = [shard, files = std::move(files)] {
      for (const std::vector<std::string_view>& own : files) ReadIn(own);
      return Status();
    };
    queues_[disk]->Post([this, disk, read, is_wanted, outcome] {
      if (is_wanted()) outcome->Add(store_.OnDisk(disk, read));
    });
  }
}

void DiskQueues::Fill(const ShardReading& shard) {
  auto expected = Residence::kUnknown;
  if (shard->residence.compare_exchange_strong(expected, Residence::kFilling))
    FillFrom(shard, 0, 0);
}

void DiskQueues::FillFrom(const ShardReading& shard, std::size_t file, std::size_t offset) {
  if (file == shard->files.size()) {
    shard->residence = Residence::kResident;
    return;
  }
  const std::size_t disk = shard->files[file].disk;
  // It mustn't keep a file that is deleted meanwhile.
  auto task = [this, weak = std::weak_ptr(shard), disk, file, offset] {
    const ShardReading shard = weak.lock();
    if (!shard) return;
    const std::string_view all = shard->files[file].mapping->view();
    const std::vector<std::string_view> absent = Absent({all.substr(offset)});
    if (absent.empty()) return FillFrom(shard, file + 1, 0);
    const std::size_t begin = absent[0].data() - all.data();
    const std::string_view some = all.substr(begin, kFillBytes);
    const auto read = [shard, some] {
      ReadIn({some});
      return Status();
    };
    if (IsPaging() || !store_.OnDisk(disk, read)) {
      shard->residence = Residence::kUnknown;
      return;
    }
    FillFrom(shard, file, begin + some.size());
  };
  queues_[disk]->Post(std::move(task), false);
}

}  // namespace shellcube::node
