#include "load/session.h"

#include <algorithm>
#include <format>

#include "cluster/commit/arrivals.h"
#include "cluster/commit/place.h"
#include "load/source.h"
#include "load/topics.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

// A cluster that has never answered is more likely stopped than recovering, so it gets less time.
constexpr std::chrono::seconds kFirstContact{10};
// How long a recovery can go unnoticed.
constexpr std::chrono::milliseconds kLongestPause{3000};

template <class Tables>
auto FindById(Tables& tables, TableId id) -> Result<decltype(&*tables.begin())> {
  const auto table = std::ranges::find(tables, std::to_underlying(id), &pb::Table::id);
  if (table == tables.end()) return Fail(code::kNotFound, "the table has been dropped meanwhile");
  return &*table;
}

}  // namespace

Result<cluster::SnapshotPtr> Session::Reach() const {
  const auto start = Clock::now();
  Session brief = *this;
  brief.timeout = std::min(timeout, kFirstContact);
  const auto latest = [&] {
    return arrival->Reach(cluster).and_then([&] { return cluster.Latest(); });
  };
  Result<cluster::SnapshotPtr> snapshot = brief.Persist<cluster::SnapshotPtr>(latest);
  if (snapshot || timeout == brief.timeout) return snapshot;
  if (!cluster.Published() && !cluster.Unconfirmed()) return snapshot;
  brief.timeout = timeout - std::chrono::floor<std::chrono::seconds>(Clock::now() - start);
  return brief.Persist<cluster::SnapshotPtr>(latest);
}

Result<pb::Table> Session::FindTable(std::string_view name) const {
  const cluster::SnapshotPtr latest = SC_TRY(Reach());
  const std::string folded = FoldName(name);
  if (const pb::Table* table = cluster::FindTable(latest->state, folded)) {
    cluster::ChangeOptions options = Options("command", {}, pb::TABLE_LOCK_NONE);
    options.topics = {NameTopic(folded, cluster::Order::kOverrides),
                      NameTopic("", cluster::Order::kOverrides)};
    SC_TRY(Persist<void>([&] { return cluster::CheckArrival(cluster.catalog(), options); }));
    return *table;
  }
  std::vector<std::string> names;
  for (const pb::Table& table : cluster::LiveTables(latest->state))
    names.push_back(table.schema().name());
  return Fail(code::kNotFound, std::format("there is no table {}", Excerpt(name)),
              schema::Suggest(folded, names, "Declare it with `shellcube create`."));
}

cluster::ChangeOptions Session::Options(std::string purpose, TableId table,
                                        pb::TableLock lock) const {
  return {.purpose = std::move(purpose),
          .table = table,
          .lock = lock,
          .arrival = arrival,
          .lock_patience = timeout,
          .patience = timeout,
          .on_wait = tell,
          .on_timeout = [count = timeouts] { ++*count; }};
}

cluster::ChangeOptions Session::InTurn(std::string purpose, TableId table, pb::TableLock lock,
                                       cluster::Order order) const {
  cluster::ChangeOptions options = Options(std::move(purpose), table, lock);
  options.place = std::make_shared<cluster::Place>();
  options.order = order;
  if (order != cluster::Order::kAny) {
    options.topics.push_back(
        {.name = std::format("table/{}", std::to_underlying(table)), .order = order});
  }
  return options;
}

bool Session::Patience::Outwait(const Error& error) {
  if (!first_failure_) first_failure_ = Clock::now();
  if (!IsPassing(error) || *session_.timeouts != earlier_timeouts_ ||
      Clock::now() - *first_failure_ >= session_.timeout)
    return false;
  session_.arrival->OnHeldUp();
  session_.tell(std::format("trying again, since {}", error.cause));
  std::this_thread::sleep_for(pause_);
  pause_ = std::min(2 * pause_, kLongestPause);
  return true;
}

bool IsPassing(const Error& error) {
  return error.Is(code::kUnavailable) || error.Is(code::kConflict) || error.Is(code::kOverloaded);
}

Result<const pb::Table*> TableIn(const pb::State& state, TableId id) {
  return FindById(state.tables(), id);
}

Result<pb::Table*> TableIn(pb::State& state, TableId id) {
  return FindById(*state.mutable_tables(), id);
}

const pb::Batch* FindBatch(const pb::Table& table, std::string_view name) {
  const auto batch = std::ranges::find(table.batch_log(), name, &pb::Batch::name);
  return batch == table.batch_log().end() ? nullptr : &*batch;
}

}  // namespace shellcube::load
