#include <algorithm>
#include <format>

#include "base/random_id.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/stager.h"
#include "fragment/gatherer.h"
#include "fragment/run_builder.h"

namespace shellcube::cluster {
namespace {

// A chunk lists the members that it uses, which outweigh its rows when those are few. So facts are
// gathered until each slice gets this many, as far as memory allows.
constexpr std::size_t kWantedChunkRows = 128;
constexpr std::size_t kMaxGatheredRows = 1 << 18;
constexpr std::size_t kMaxChunkRows = fragment::kMaxRunRows / 8;

}  // namespace

class Feeder::Impl {
 public:
  Impl(net::Network& network, pb::BuildPlan plan)
      : plan_(std::move(plan)),
        peers_(network, plan_.nodes()),
        stager_(peers_, plan_.change(), plan_.slices()),
        gatherer_(plan_.schema(),
                  std::min(kMaxGatheredRows, kWantedChunkRows * plan_.slices_size())) {
    for (const pb::BuildTarget& slice : plan_.slices())
      slices_.push_back(SliceId{slice.key().id()});
  }

  Status Add(fragment::Facts facts) {
    if (facts.entities.size() != (plan_.schema().has_entity() ? facts.rows : 0)) {
      return Fail(code::kInvalid, "the facts' entities don't fit the table");
    }
    return gatherer_.Add(std::move(facts), std::bind_front(&Impl::Send, this));
  }

  Result<pb::FeedReceipt> Finish() {
    SC_TRY(gatherer_.Flush(std::bind_front(&Impl::Send, this)));
    return stager_.Finish();
  }

 private:
  Status Send(const fragment::Facts& facts) {
    std::vector<std::vector<std::uint32_t>> chunks;
    std::vector<std::size_t> targets;
    for (std::size_t slice = 0; auto& rows : fragment::RowsBySlice(facts, slices_, RandomId())) {
      while (rows.size() > kMaxChunkRows) {
        chunks.emplace_back(rows.end() - kMaxChunkRows, rows.end());
        rows.resize(rows.size() - kMaxChunkRows);
      }
      if (!rows.empty()) chunks.push_back(std::move(rows));
      targets.resize(chunks.size(), slice++);
    }
    std::vector<std::string> encoded = fragment::EncodeEach(facts, chunks);
    std::size_t sent = 0;
    // Each caller starts at another slice, so that all the nodes are kept busy.
    const std::size_t first = RandomId() >> 1;
    for (std::size_t turn = 0; turn < chunks.size(); ++turn) {
      const std::size_t chunk = (first + turn) % chunks.size();
      SC_TRY(stager_.Add(targets[chunk], chunks[chunk].size(), std::exchange(encoded[chunk], {})));
      sent += chunks[chunk].size();
    }
    if (sent == facts.rows) return {};
    return Fail(code::kCorrupt,
                std::format("the table's slices take {} of {} rows", sent, facts.rows));
  }

  const pb::BuildPlan plan_;
  Peers peers_;
  Stager stager_;
  fragment::Gatherer gatherer_;
  std::vector<SliceId> slices_;
};

Feeder::Feeder(net::Network& network, pb::BuildPlan plan)
    : impl_(std::make_unique<Impl>(network, std::move(plan))) {}

Feeder::~Feeder() = default;

Status Feeder::Add(fragment::Facts facts) { return impl_->Add(std::move(facts)); }

Result<pb::FeedReceipt> Feeder::Finish() { return impl_->Finish(); }

}  // namespace shellcube::cluster
