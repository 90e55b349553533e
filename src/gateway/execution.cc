#include "gateway/execution.h"

#include <algorithm>
#include <format>

#include "base/random_id.h"
#include "base/work.h"
#include "cluster/erasure/marks.h"
#include "cluster/runtime/metrics.h"
#include "gateway/seniority.h"
#include "gateway/slice_ranges.h"
#include "query/cuboid/ranges.h"
#include "query/cuboid/screen.h"
#include "query/merge/finish.h"
#include "query/relation/estimates.h"
#include "query/relation/exchange.h"
#include "query/relation/sources.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kFirstPatience = 1s;  // Before it looks for the same facts elsewhere.

// Tries are counted and not timed, since one may scan for longer than the patience before it fails.
constexpr int kShareTries = 5;

// With no more scans than this, cores are idle, so latency matters more than CPU.
constexpr std::size_t kFewScans = 2;

// Partial answers larger than this, all together, are better merged in shares.
constexpr std::uint64_t kMostUnsharedBytes = std::uint64_t{1} << 30;

template <class T>
bool FailedWith(const Result<T>& result, std::initializer_list<std::string_view> codes) {
  return !result && std::ranges::contains(codes, result.error().sqlstate);
}

std::string DescribeParcel(const pb::State& state, const pb::Parcel& parcel) {
  const std::string first = cluster::Describe(state, parcel.shards(0).key());
  if (parcel.shards_size() == 1) return first;
  return std::format("{} (with {} more on the same nodes)", first, parcel.shards_size() - 1);
}

}  // namespace

Result<Bytes> Execution::Run(pb::RunRequest request) {
  if (!request.avoid_cubes() && !request.has_slices()) present_ = table_->present.lock();
  if (!cluster::HasCubes(*table_->table)) request.set_avoid_cubes(true);
  request.mutable_cuboid()->set_use_cells(!request.avoid_cubes());
  if (request.has_slices()) {
    *confinement_.mutable_slices() = request.slices();
    request.set_avoid_cubes(true);
  }
  query::Lowered lowered = SC_TRY(query::Lower(std::move(*request.mutable_cuboid())));
  if (request.has_slices() && request.plan_only()) ListStartsFor(lowered.cuboid);
  if (!request.avoid_cubes()) SC_TRY(OpenRanges(lowered.cuboid));
  auto route = request.avoid_cubes() ? std::nullopt : table_->router->Plan(lowered.cuboid);
  if (route && route->lags()) route.reset();  // A scan is needed too, so a strategy must be chosen.
  reply_.set_path(route ? pb::QUERY_PATH_CUBE : pb::QUERY_PATH_ASSEMBLY);
  reply_.set_shards(route ? 1 : table_->slices.shards);
  const auto layout_of = [this](std::uint32_t id) -> const pb::Layout& {
    const TableView* joined = id == 0 ? nullptr : view_->FindTable(id);
    return (joined != nullptr ? joined : table_)->table->layout();
  };
  const bool has_steps = !lowered.cuboid.steps().empty();
  const pb::Layout of_steps =
      has_steps ? query::relation::EstimateRows(lowered.cuboid, layout_of) : pb::Layout();
  const query::TableEstimates table{
      .layout = has_steps ? of_steps : layout_of(0),
      .schema = has_steps ? pb::TableSchema::default_instance() : table_->table->schema(),
      .slices = table_->slices.shards};
  // With no facts, no node would merge a share.
  if (table_->slices.parcels.empty()) request.set_strategy(pb::STRATEGY_ALL_GROUPS);
  if (!route) reply_.set_strategy(query::ChooseStrategy(lowered, table, request.strategy()));
  if (request.plan_only()) return Bytes();

  reply_.set_plan_us(entry_.Enter("gathering"));
  const pb::WorkStats before = reply_.work();
  Result<query::Answer> answer = Fail(code::kUnavailable, {});
  if (route) {
    answer = ReadCells(*route, lowered.cuboid).and_then([&](query::Partial cells) {
      return query::Finish(lowered, std::move(cells));
    });
  }
  if (FailedWith(answer, {code::kUnavailable})) {
    reply_.set_path(pb::QUERY_PATH_ASSEMBLY);
    reply_.set_shards(table_->slices.shards);
    answer = Assemble(lowered, table, request);
  }
  Bytes encoded = Bytes::Own(query::Encode(SC_TRY(std::move(answer))));
  if (!request.has_slices() && !has_steps && !table_->table->has_derived())
    LogShape(lowered.cuboid, before);
  reply_.set_finish_us(reply_.finish_us() + entry_.Enter("replying"));
  return encoded;
}

Result<query::Answer> Execution::Assemble(const query::Lowered& lowered,
                                          const query::TableEstimates& table,
                                          const pb::RunRequest& request) {
  head_start_ =
      HeadStart(MostReplyRows(lowered.cuboid, table), commons_.dispatcher.typical_latency());
  const auto scan_within = [&](std::uint64_t most_merge_bytes) {
    return [&, most_merge_bytes](const pb::Cuboid& cuboid) {
      most_merge_bytes_ = most_merge_bytes;
      const bool only_facts = (request.avoid_cubes() && !present_) || cuboid.has_screen();
      Result<query::Partial> partial = only_facts ? Scan(cuboid)
                                       : present_ ? FromCubesOfThePresent(cuboid)
                                                  : ScanWhatCubesLack(cuboid);
      if (!FailedWith(partial, {cluster::kTooLargeToMerge})) return partial;
      return Result<query::Partial>(Fail(code::kOutOfMemory, partial.error().cause));
    };
  };
  const query::Nodes nodes{
      .scan = scan_within(0),
      .scan_if_small = scan_within(kMostUnsharedBytes),
      .shares = query::relation::HasExchange(lowered.cuboid)
                    ? query::FinishShares()
                    : std::bind_front(&Execution::ScanInShares, this),
      .share_count = std::max(table_->slices.parcels.size(), cluster::kLeastShares)};
  std::vector<std::string> steps;
  Result<query::Answer> answer = query::Solve(lowered, table, nodes, request.strategy(), steps);
  reply_.mutable_steps()->Add(steps.begin(), steps.end());
  return answer;
}

Result<query::Partial> Execution::Scan(const pb::Cuboid& cuboid) {
  const LongList list(cuboid);
  if (list.parts() < 2) return ScanWhole(cuboid);
  if (cuboid.has_row_limit() && confinement_.has_slices()) return ScanPieceOfRows(cuboid, list);
  return ScanInCuts(cuboid, list);
}

// The next piece skips as many rows as this one has, in the order of a whole scan. So cuts can give
// only a piece that is both the first of its slices and the last.
Result<query::Partial> Execution::ScanPieceOfRows(const pb::Cuboid& cuboid, const LongList& list) {
  Result<query::Partial> whole = ScanWhole(cuboid);
  if (!FailedWith(whole, {code::kOutOfMemory, kCrowded}) || Work::Current()->is_stopped() ||
      confinement_.slices().skipped_rows() > 0) {
    return whole;
  }
  query::Partial cut = SC_TRY(ScanInCuts(cuboid, list));
  if (cut.tables.front().rows >= cuboid.row_limit()) return whole;
  return cut;
}

Result<query::Partial> Execution::ScanInCuts(const pb::Cuboid& cuboid, const LongList& list) {
  std::vector<query::Partial> merged;
  const auto take = [&](std::size_t begin, std::size_t end) -> Result<bool> {
    Result<query::Partial> part =
        end - begin == list.parts() ? ScanWhole(cuboid) : ScanWhole(list.Cut(begin, end));
    if (FailedWith(part, {code::kOutOfMemory, kCrowded}) && end - begin > 1 &&
        !Work::Current()->is_stopped()) {
      return false;
    }
    merged.push_back(SC_TRY(std::move(part)));
    if (merged.size() > 1) {
      query::Partial both = query::Merge(cuboid, std::exchange(merged, {}));
      merged.push_back(std::move(both));
    }
    return true;
  };
  SC_TRY(query::InRanges(list.parts(), {.first = SIZE_MAX}, take));
  return std::move(merged.front());
}

Result<query::Partial> Execution::ScanWhole(const pb::Cuboid& cuboid) {
  if (query::relation::HasExchange(cuboid) && !table_->slices.parcels.empty())
    return ScanExchanged(cuboid);
  Result<cluster::Gathered> gathered = GatherSlices(cuboid);
  if (gathered && confinement_.has_slices() && !gathered->is_cut_short) {
    SC_TRY(CheckCovered(table_->slices, confinement_.slices(), gathered->work));
  }
  if (gathered && cuboid.steps().empty() && (cuboid.has_sample() || query::IsCensus(cuboid))) {
    const auto halvings = cuboid.sample().halvings() + cuboid.sample().row_halvings();
    selected_rows_ = std::ldexp(gathered->work.rows_selected() + 1, static_cast<int>(halvings));
  }
  return Merge(cuboid, std::move(gathered));
}

Result<cluster::Gathered> Execution::GatherShares(
    ExchangeClass size, absl::FunctionRef<cluster::Errand(std::uint64_t exchange)> plan) {
  static auto& scans = metrics::Counter("query_scans_in_shares_total", "Scans merged in shares");
  const Admission::Place place =
      SC_TRY(Admit(size == ExchangeClass::kOrdinary ? commons_.scans
                   : size == ExchangeClass::kHeavy  ? commons_.heavy_exchanges
                                                    : commons_.huge_exchanges));
  scans.Increment();
  const std::uint64_t exchange = RandomId();
  Result<cluster::Gathered> gathered;
  for (int tries = 1;; ++tries) {
    const Source& slices = table_->slices;
    cluster::Errand errand = plan(exchange);
    errand.enough_rows.reset();
    errand.request.set_spread(true);
    // Its statement is old by now, so it would go first on every node at once, for seconds.
    errand.request.set_is_heavy(size != ExchangeClass::kOrdinary);
    errand.request.mutable_share()->mutable_piece()->set_exchange(exchange);
    const auto next_try = Clock::now() + (kPatience / kShareTries);
    gathered = Gather(slices, errand);
    if (!FailedWith(gathered, {code::kUnavailable}) || tries > kShareTries) break;
    // The first merger to be stuck ends the try, and names only its own unprepared nodes.
    for (const auto& [node, address] : errand.routes->addresses) view_->Remind(node);
    while (Clock::now() < next_try) SC_TRY(waiter_.Wait(next_try));
    FollowRepairs();
  }
  if (gathered) reply_.set_shares(static_cast<std::uint32_t>(gathered->partials.size()));
  return gathered;
}

Result<std::vector<query::Answer>> Execution::ScanInShares(const pb::Cuboid& request,
                                                           const query::ShareKeys& keys) {
  const std::vector<NodeId> slow = commons_.dispatcher.SlowNodes();
  // Passes, and statements that have been short of memory, are heavy already.
  const double rows =
      Work::Current()->owner().is_heavy ? HUGE_VAL : RowsOfShares(request, selected_rows_);
  Result<cluster::Gathered> gathered =
      GatherShares(ClassOfExchange(rows, view_->state()), [&](std::uint64_t /*exchange*/) {
        const Source& slices = table_->slices;
        cluster::Errand errand = ErrandFor(request);
        errand.request.mutable_share()->mutable_piece()->mutable_keys()->Assign(keys.begin(),
                                                                                keys.end());
        errand.routes = std::make_shared<cluster::Routes>(
            cluster::ShareRoutes(view_->state(), slices.parcels, slices.tree != nullptr, slow));
        return errand;
      });
  SC_TRY(Account(gathered));
  std::vector<query::Answer> answers;
  for (const Bytes& share : gathered->partials) {
    answers.push_back(SC_TRY(query::DecodeAnswer(share.view)));
  }
  return answers;
}

cluster::Errand Execution::ErrandFor(const pb::Cuboid& cuboid) const {
  // Messages that follow each other are read as one.
  cluster::Errand errand{
      .cuboid = cluster::Payload::Of(cuboid.SerializeAsString() + confinement_.SerializeAsString(),
                                     *pb::Cuboid::descriptor()),
      .patience = kFirstPatience};
  for (const auto& source : query::relation::SourcesOf(cuboid)) {
    if (source.supplied.empty()) continue;
    pb::Supplier& supplier = *errand.request.mutable_supplier();
    supplier.set_address(commons_.address);
    supplier.set_version(pinned_->state().version());
    supplier.add_names(source.supplied);
  }
  if (cuboid.has_row_limit()) errand.enough_rows = cuboid.row_limit();
  return errand;
}

Result<Admission::Place> Execution::Admit(Admission& admission) {
  reply_.set_finish_us(reply_.finish_us() + entry_.Enter("waiting for admission"));
  Result<Admission::Place> place = admission.Enter(waiter_);
  reply_.set_admission_us(reply_.admission_us() + entry_.Enter("gathering"));
  return place;
}

Result<cluster::Gathered> Execution::GatherSlices(const pb::Cuboid& cuboid) {
  const Admission::Place place = SC_TRY(Admit(commons_.scans));
  cluster::Errand errand = ErrandFor(cuboid);
  errand.request.set_spread(commons_.scans.running() <=
                            kFewScans + commons_.dispatcher.long_errands());
  errand.request.set_most_merge_bytes(most_merge_bytes_);

  if (confinement_.has_slices()) {
    const Source within = Within(view_->state(), table_->slices, confinement_.slices());
    errand.routes = within.flat;
    auto gathered = Gather(within, errand);
    if (!FailedWith(gathered, {code::kUnavailable})) return gathered;
  } else if (const auto sample = FewOfSample(view_->state(), table_->slices, cuboid.sample())) {
    errand.routes = sample->flat;
    auto gathered = Gather(*sample, errand);
    if (!FailedWith(gathered, {code::kUnavailable})) return gathered;
  } else if (table_->slices.tree) {
    auto gathered = GatherWidely(cuboid, errand);
    if (gathered) commons_.fan_out.OnScan(std::chrono::microseconds(gathered->work.queue_us()));
    if (!FailedWith(gathered, {code::kUnavailable})) return gathered;
  }
  // Only a flat gather knows which slices are missing.
  std::optional<Source> singles;
  for (auto waited = 0s;; errand.patience += kFirstPatience) {
    const Source& source = singles ? *singles : table_->slices;
    errand.routes = source.flat;
    auto gathered = Gather(source, errand);
    waited += std::chrono::duration_cast<std::chrono::seconds>(errand.patience);
    if (!FailedWith(gathered, {code::kUnavailable}) || waited >= kPatience) return gathered;
    FollowRepairs();
    // Each holder of a parcel may have lost a different slice of it.
    singles = OneByOne(view_->state(), table_->slices);
  }
}

// For a table that has a merge tree.
Result<cluster::Gathered> Execution::GatherWidely(const pb::Cuboid& cuboid,
                                                  cluster::Errand errand) {
  static auto& flat = metrics::Counter("query_flat_gathers_total", "Scans that skipped the tree");
  const Source& source = table_->slices;
  const double reply_rows =
      MostReplyRows(cuboid, {.layout = table_->table->layout(), .schema = table_->table->schema()});
  if (!commons_.always_tree &&
      commons_.fan_out.PrefersFlat(source.parcels.size(), reply_rows, commons_.scans.running())) {
    flat.Increment();
    errand.routes = source.flat;
    auto gathered = Gather(source, errand);
    // The table may have outgrown its estimates.
    if (!FailedWith(gathered, {cluster::kTooLargeToMerge, code::kOutOfMemory})) return gathered;
  }
  errand.routes = source.tree;
  return Gather(source, std::move(errand));
}

Result<cluster::Gathered> Execution::Gather(const Source& source, cluster::Errand errand) {
  errand.relays = table_->slices.flat;
  errand.request.set_age_us((Clock::now() - waiter_.turn() + head_start_) / 1us);
  // The errand may be remembered by the network for longer than its version should stay pinned.
  errand.on_unprepared = [weak = std::weak_ptr(view_)](NodeId node) {
    if (const ViewPtr view = weak.lock()) view->Remind(node);
  };
  if (errand.routes == source.flat) {
    errand.describe = [weak = std::weak_ptr(view_), &source](std::uint32_t part) {
      const ViewPtr view = weak.lock();
      return view ? DescribeParcel(view->state(), source.parcels[part].parcel) : "";
    };
  }
  const auto slot = std::make_shared<Waiter::Slot<cluster::Gathered>>(waiter_);
  const auto cancel = commons_.dispatcher.Start(
      std::move(errand), [slot](auto gathered) { slot->Fill(std::move(gathered)); });
  auto gathered = waiter_.Take(*slot);
  gathered ? commons_.slow_scans.Note(view_->state(), *gathered) : cancel();
  return gathered;
}

Status Execution::Account(Result<cluster::Gathered>& gathered) {
  reply_.set_gather_us(reply_.gather_us() + entry_.Enter("merging"));
  if (!gathered) return std::unexpected(gathered.error());
  cluster::AddWork(*reply_.mutable_work(), gathered->work);
  // A network thread allocated them, and this one will free them.
  for (const Bytes& partial : gathered->partials) {
    Work::Current()->CountMemory(std::ssize(partial.view));
  }
  return {};
}

Result<query::Partial> Execution::Merge(const pb::Cuboid& cuboid,
                                        Result<cluster::Gathered> gathered) {
  SC_TRY(Account(gathered));
  // The cores are shared among the queries that are running.
  const std::size_t sharers = ++commons_.merging + commons_.scans.running();
  auto merged = Attempt([&] {
    return gathered->Merge(cuboid, std::max<std::size_t>(commons_.threads / sharers, 1));
  });
  --commons_.merging;
  return merged;
}

// Repair or a move may have put the version's files on other nodes since it was pinned. A newer
// layout won't do: its rows are in another order, so ties and draws would differ between scans.
void Execution::FollowRepairs() {
  const Work::Outside sharing;
  reply_.set_gather_us(reply_.gather_us() + entry_.Enter("waiting for a replica"));
  const std::uint32_t id = table_->table->id();
  const ViewPtr newest = commons_.views.Current();
  const std::vector<std::uint32_t> joined = table_->joined;
  const auto is_dropped = [&](std::uint32_t table) { return newest->FindTable(table) == nullptr; };
  if (newest == pinned_ || is_dropped(id) || std::ranges::any_of(joined, is_dropped)) return;
  view_ = pinned_->WithHoldersFrom(*newest);
  table_ = joined.empty() ? view_->FindTable(id) : &view_->Join(joined);
}

}  // namespace shellcube::gateway
