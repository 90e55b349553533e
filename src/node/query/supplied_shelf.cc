#include "node/query/supplied_shelf.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "base/work.h"
#include "cluster/runtime/metrics.h"
#include "proto/broadcast.pb.h"
#include "proto/node.pb.h"
#include "query/relation/supplied_rows.h"

namespace shellcube::node {
namespace {

using Clock = std::chrono::steady_clock;

// An analyst's pause between two questions about one cohort. Fetching it again takes seconds.
constexpr std::chrono::minutes kKeepUnused{30};
// A gateway may have a thousand nodes to serve first.
constexpr std::chrono::seconds kFetchTimeout{60};

// What query::Slice has for each entity: its id, where it starts, and its number in a run.
constexpr std::uint64_t kOpenedBytesPerEntity = 20;
// With a run's directory, so that many small cohorts count too.
constexpr std::uint64_t kEntryBytes = 4096;
// Of the facts, and their sorted copy, for each value while a run is built.
constexpr std::uint64_t kBuildBytesPerValue = 32;

}  // namespace

Result<std::shared_ptr<const query::Slice>> SuppliedSlice::Open() {
  if (runs_.empty()) return nullptr;
  {
    const std::scoped_lock lock(shelf_.mutex_);
    if (opened_) return opened_;
  }
  auto opened = SC_TRY(query::Slice::Open(runs_, id_));
  shelf_.KeepOpened(*this, opened);
  return opened;
}

struct SuppliedShelf::Collection {
  const std::string gateway;
  const std::atomic<bool>& cancelled;
  const Callback done;
  SuppliedSlices slices;
  std::atomic<std::size_t> missing = 0;
  std::atomic<bool> has_failed = false;
};

void SuppliedShelf::Collect(const pb::Supplier& supplier, std::span<const SliceId> slices,
                            const std::atomic<bool>& cancelled, Callback done) {
  const auto collection =
      std::make_shared<Collection>(supplier.address(), cancelled, std::move(done));
  std::vector<std::pair<std::string, SuppliedSlice*>> missing;
  std::unique_lock lock(mutex_);
  for (const std::string& name : supplier.names()) {
    for (const SliceId id : slices) {
      const auto kept = kept_.find({name, id});
      const bool is_usable = kept != kept_.end() && (kept->second->is_fetched_ ||
                                                     kept->second->gateway_ == supplier.address());
      const auto slice =
          is_usable ? kept->second : std::make_shared<SuppliedSlice>(*this, id, supplier);
      if (slice->version_ >= oldest_version_) kept_[{name, id}] = slice;
      slice->used_ = Clock::now();
      const bool is_new = collection->slices.try_emplace({name, id}, slice).second;
      if (is_new && !slice->is_fetched_) missing.emplace_back(name, slice.get());
    }
  }
  // One more than the node's threads, since they also wait for the gateway.
  Workers& fetchers =
      fetchers_.try_emplace(supplier.address(), "supplied", threads_ + 1, Priority::kNormal)
          .first->second;
  lock.unlock();
  if (missing.empty()) return collection->done(std::move(collection->slices));
  collection->missing = missing.size();
  for (const auto& [name, slice] : missing) {
    fetchers.Post([this, collection, name, slice] { Fill(*collection, name, *slice); });
  }
}

void SuppliedShelf::Fill(Collection& collection, const std::string& name, SuppliedSlice& slice) {
  if (collection.has_failed) return;
  const Status fetched = collection.cancelled ? Fail(code::kCancelled, "the query was cancelled")
                                              : Fetch(collection.gateway, name, slice);
  if (!fetched) {
    if (!collection.has_failed.exchange(true)) collection.done(std::unexpected(fetched.error()));
  } else if (--collection.missing == 0) {
    collection.done(collection.slices);
  }
}

Status SuppliedShelf::Fetch(const std::string& gateway, const std::string& name,
                            SuppliedSlice& slice) {
  static auto& fetched =
      metrics::Counter("node_supplied_rows_total", "Rows of saved cohorts fetched from gateways");
  const std::scoped_lock alone(slice.fetching_);
  if (slice.is_fetched_) return {};
  pb::FetchSuppliedRequest request;
  request.set_name(name);
  request.set_slice(std::to_underlying(slice.id_));
  std::vector<std::shared_ptr<const fragment::Run>> runs;
  std::uint64_t bytes = 0;
  do {
    const auto reply = network_.Ask<pb::FetchSuppliedReply>({gateway, net::Role::kGateway}, request,
                                                            {}, kFetchTimeout);
    if (!reply) {
      // kUnavailable would say that it is this node that can't be reached.
      return Fail(code::kIo, std::format("a node can't fetch a joined table's rows from {}: {}",
                                         gateway, reply.error().cause));
    }
    pb::ReceiptRequest receipt;
    receipt.set_bytes(reply->attachment.view.size());
    network_.Send<pb::Done>({gateway, net::Role::kGateway}, receipt, {}, kFetchTimeout,
                            [](const auto&) {});
    auto rows = SC_TRY(query::relation::Unpack(reply->attachment.view));
    request.set_cursor(reply->message.cursor());
    if (rows.size() == 0) continue;
    fetched.Increment(static_cast<double>(rows.size()));
    if (!MakeRoom(rows.size() * (rows.columns.size() + 2) * kBuildBytesPerValue)) {
      return Fail(code::kOutOfMemory, "a node lacks the memory for its part of a joined table",
                  "Join fewer of its rows or columns, or raise the nodes' memory_mib.");
    }
    Bytes run = Bytes::Own(query::relation::BuildRun(std::move(rows), reply->message.is_double()));
    bytes += run.view.size();
    runs.push_back(SC_TRY(fragment::Run::Open(std::move(run))));
  } while (request.cursor() != 0);
  slice.runs_ = std::move(runs);
  slice.is_fetched_ = true;
  const std::scoped_lock lock(mutex_);
  slice.run_bytes_ = bytes + kEntryBytes;
  Shrink();
  return {};
}

void SuppliedShelf::KeepOpened(SuppliedSlice& slice,
                               const std::shared_ptr<const query::Slice>& opened) {
  const std::uint64_t bytes = opened->entities().size() * kOpenedBytesPerEntity;
  const std::scoped_lock lock(mutex_);
  slice.opened_ = opened;
  slice.opened_bytes_ = bytes;
  Shrink();
  if (Total() <= most_bytes_) return;
  slice.opened_ = nullptr;
  slice.opened_bytes_ = 0;
}

// Opening costs far less than fetching, so opened slices go first. Those that a scan holds stay, or
// one that is too large for the shelf would push out each of its slices before the next scan.
void SuppliedShelf::Shrink() {
  std::uint64_t total = Total();
  if (total <= most_bytes_) return;
  std::vector<SuppliedSlices::iterator> unused;
  for (auto kept = kept_.begin(); kept != kept_.end(); ++kept) {
    if (kept->second.use_count() == 1) unused.push_back(kept);
  }
  std::ranges::sort(unused, {}, [](const auto& kept) { return kept->second->used_; });
  for (const auto& kept : unused) {
    if (total <= most_bytes_) return;
    total -= std::exchange(kept->second->opened_bytes_, 0);
    kept->second->opened_ = nullptr;
  }
  for (const auto& kept : unused) {
    if (total <= most_bytes_) return;
    total -= kept->second->run_bytes_;
    kept_.erase(kept);
  }
}

void SuppliedShelf::ForgetBefore(std::uint64_t version) {
  const std::scoped_lock lock(mutex_);
  oldest_version_ = version;
  absl::erase_if(kept_, [&](const auto& kept) { return kept.second->version_ < version; });
}

void SuppliedShelf::Sweep() {
  const std::scoped_lock lock(mutex_);
  const auto long_ago = Clock::now() - kKeepUnused;
  absl::erase_if(kept_, [&](const auto& kept) { return kept.second->used_ < long_ago; });
  Shrink();
}

std::uint64_t SuppliedShelf::Total() const {
  std::uint64_t total = 0;
  for (const auto& [key, slice] : kept_) total += slice->run_bytes_ + slice->opened_bytes_;
  return total;
}

std::uint64_t SuppliedShelf::bytes() const {
  const std::scoped_lock lock(mutex_);
  return Total();
}

}  // namespace shellcube::node
