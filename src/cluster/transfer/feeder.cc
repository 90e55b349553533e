#include <algorithm>
#include <atomic>
#include <format>
#include <functional>
#include <future>
#include <mutex>

#include "base/pace.h"
#include "base/random_id.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/stager.h"
#include "fragment/recode.h"
#include "fragment/run_builder.h"

namespace shellcube::cluster {
namespace {

// A chunk lists the members that it uses, which outweigh its rows when those are few. So facts that
// would give each chunk fewer than the least are gathered, in their encoded form, until each gets
// the wanted number or they take about 128 MB.
constexpr std::size_t kLeastChunkRows = 128;
constexpr std::size_t kWantedChunkRows = 256;
constexpr std::size_t kMaxGatheredRows = 1 << 20;
constexpr std::size_t kMaxChunkRows = fragment::kMaxRunRows / 8;

struct Cut {
  std::vector<std::vector<std::uint32_t>> chunks;  // The rows of each.
  std::vector<std::size_t> targets;
};

}  // namespace

class Feeder::Impl {
 public:
  Impl(net::Network& network, pb::BuildPlan plan, DropBuilder drop, Keeping keeping)
      : plan_(std::move(plan)),
        peers_(network, plan_.nodes()),
        stager_(peers_, plan_.change(), plan_.slices(), std::move(drop)),
        kept_(peers_, plan_, std::move(keeping)) {
    // Without them, chunks are only larger.
    if (plan_.has_common_paths()) {
      auto common =
          Files(network, plan_.nodes()).Get(plan_.common_paths()).and_then([](const Bytes& bytes) {
            return fragment::CommonPaths::Read(bytes.view);
          });
      if (common) common_ = std::make_unique<const fragment::CommonPaths>(*std::move(common));
    }
    for (const pb::BuildTarget& slice : plan_.slices()) {
      if (!slice.shares_chunks()) by_builders_.push_back(static_cast<int>(slices_.size()));
      slices_.push_back(SliceId{slice.key().id()});
    }
    std::ranges::sort(by_builders_, std::ranges::lexicographical_compare,
                      [this](int slice) -> auto& { return plan_.slices(slice).builders(); });
  }

  Status Add(fragment::Facts facts) {
    if (facts.entities.size() != (plan_.schema().has_entity() ? facts.rows : 0)) {
      return Fail(code::kInvalid, "the facts' entities don't fit the table");
    }
    if (facts.rows == 0) return {};
    if (!fragment::FollowsSchema(plan_.schema(), facts)) {
      facts = fragment::Concatenate(plan_.schema(), {&facts, 1});
    }
    if (facts.rows >= kLeastChunkRows * by_builders_.size()) return Send(facts);
    const std::size_t rows = facts.rows;
    std::string encoded = fragment::Encode(std::exchange(facts, {}));
    std::unique_lock lock(mutex_);
    gathered_.push_back(std::move(encoded));
    gathered_rows_ += rows;
    if (gathered_rows_ < std::min(kMaxGatheredRows, kWantedChunkRows * by_builders_.size()))
      return {};
    return SendGathered(std::move(lock));
  }

  std::vector<std::string> HandOver(std::uint64_t most_bytes) {
    const std::scoped_lock lock(mutex_);
    std::uint64_t bytes = 0;
    for (const std::string& encoded : gathered_) bytes += encoded.size();
    if (has_sent_ || bytes > most_bytes) return {};
    return std::exchange(gathered_, {});
  }

  void Adopt(std::string encoded) {
    const std::scoped_lock lock(mutex_);
    gathered_.push_back(std::move(encoded));
  }

  Result<pb::FeedReceipt> Finish() {
    // What is gathered may be the whole feed, and the caller's own thread can't be paced.
    const auto finish = [this]() -> Result<pb::FeedReceipt> {
      const PacedThread paced;
      SC_TRY(SendGathered(std::unique_lock(mutex_)));
      pb::FeedReceipt receipt = SC_TRY(stager_.Finish());
      kept_.Describe(receipt);
      return receipt;
    };
    return std::async(std::launch::async, finish).get();
  }

  void Resend(std::span<const pb::Recall> recalls, const std::stop_token& stop) const {
    std::async(std::launch::async, [&] {
      const PacedThread paced;
      kept_.Resend(recalls, stop);
    }).get();
  }

 private:
  // A builder's chunks come together, so that few batches are open at once. Each caller starts at
  // another builder, so that all the nodes are kept busy.
  [[nodiscard]] Result<Cut> CutBySlice(const fragment::Facts& facts) const {
    auto by_slice = fragment::RowsBySlice(facts, slices_, RandomId());
    Cut cut;
    std::size_t taken = 0;
    const std::size_t first = RandomId() >> 1;
    for (std::size_t turn = 0; turn < by_builders_.size(); ++turn) {
      const int slice = by_builders_[(first + turn) % by_builders_.size()];
      std::vector<std::uint32_t>& rows = by_slice[slice];
      for (int next = slice + 1; next < plan_.slices_size() && plan_.slices(next).shares_chunks();
           ++next) {
        rows.insert(rows.end(), by_slice[next].begin(), by_slice[next].end());
      }
      taken += rows.size();
      while (rows.size() > kMaxChunkRows) {
        cut.chunks.emplace_back(rows.end() - kMaxChunkRows, rows.end());
        rows.resize(rows.size() - kMaxChunkRows);
      }
      if (!rows.empty()) cut.chunks.push_back(std::move(rows));
      cut.targets.resize(cut.chunks.size(), slice);
    }
    if (taken == facts.rows) return cut;
    return Fail(code::kCorrupt,
                std::format("the table's slices take {} of {} rows", taken, facts.rows));
  }

  Status Stage(const Cut& cut, std::size_t chunk, std::string_view bytes) {
    has_sent_ = true;
    return kept_.Stage(stager_, cut.targets[chunk], cut.chunks[chunk].size(), bytes);
  }

  Status Send(const fragment::Facts& facts) {
    const Cut cut = SC_TRY(CutBySlice(facts));
    for (std::size_t chunk = 0;
         std::string& bytes : fragment::EncodeEach(facts, cut.chunks, common_.get())) {
      SC_TRY(Stage(cut, chunk++, std::exchange(bytes, {})));
    }
    return {};
  }

  Status SendGathered(std::unique_lock<std::mutex> lock) {
    const std::vector<std::string> owned = std::exchange(gathered_, {});
    gathered_rows_ = 0;
    lock.unlock();
    if (owned.empty()) return {};
    const std::vector<std::string_view> parts(owned.begin(), owned.end());
    const Cut cut = SC_TRY(CutBySlice(SC_TRY(fragment::DecodeEntities(parts))));
    return fragment::RecodeEach(parts, cut.chunks, common_.get(),
                                std::bind_front(&Impl::Stage, this, std::cref(cut)));
  }

  const pb::BuildPlan plan_;
  Peers peers_;
  Stager stager_;
  KeptChunks kept_;
  std::unique_ptr<const fragment::CommonPaths> common_;
  std::vector<SliceId> slices_;
  std::vector<int> by_builders_;  // Places in `slices_`, of those with chunks of their own.
  std::atomic<bool> has_sent_ = false;

  std::mutex mutex_;
  std::vector<std::string> gathered_;
  std::size_t gathered_rows_ = 0;
};

Feeder::Feeder(net::Network& network, pb::BuildPlan plan, DropBuilder drop, Keeping keeping)
    : impl_(std::make_unique<Impl>(network, std::move(plan), std::move(drop), std::move(keeping))) {
}

Feeder::~Feeder() = default;

Status Feeder::Add(fragment::Facts facts) { return impl_->Add(std::move(facts)); }

std::vector<std::string> Feeder::HandOver(std::uint64_t most_bytes) {
  return impl_->HandOver(most_bytes);
}

void Feeder::Adopt(std::string encoded) { impl_->Adopt(std::move(encoded)); }

Result<pb::FeedReceipt> Feeder::Finish() { return impl_->Finish(); }

void Feeder::Resend(std::span<const pb::Recall> recalls, const std::stop_token& stop) const {
  impl_->Resend(recalls, stop);
}

}  // namespace shellcube::cluster
