#include "load/erasure/other_entities.h"

#include <format>
#include <set>

#include "cluster/erasure/marks.h"
#include "cluster/erasure/releases.h"
#include "cluster/saved/doubts.h"
#include "load/erasure/erase.h"
#include "load/erasure/known_ids.h"
#include "load/name_hints.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

// Null unless the table has a column of that name, and of a type that ids have.
const pb::ColumnSchema* IdsNamed(const pb::Table& table, const std::string& name) {
  const auto found = schema::FindColumn(table.schema(), name);
  constexpr std::array kTypes{pb::TYPE_TEXT, pb::TYPE_INTEGER, pb::TYPE_BIGINT, pb::TYPE_NUMERIC};
  return found && std::ranges::contains(kTypes, found->type()) && found->column->scale() == 0
             ? found->column
             : nullptr;
}

// Some ids, and the column that they are values of.
struct Ids {
  const pb::ColumnSchema& column;
  std::span<const std::string> values;
};

struct Found {
  std::uint64_t facts = 0;
  std::string release;  // Empty unless the table has lost them, and that release keeps them.

  [[nodiscard]] std::string Place(const pb::Table& table) const {
    const std::string& name = table.schema().name();
    return release.empty() ? "table " + name : std::format("release {} of table {}", release, name);
  }
};

// Reads one version, under no lock.
class Search {
 public:
  static Result<Search> Begin(const Session& session) {
    const auto options = session.Options("search of other tables", {}, pb::TABLE_LOCK_NONE);
    return Search(session, SC_TRY(cluster::Change::Begin(session.cluster, options)));
  }

  [[nodiscard]] const pb::State& state() const { return change_->base()->state; }

  // Requires, as does the next: the table has a column that is named as that of the ids.
  Result<Found> FindFacts(const pb::Table& table, const Ids& ids) const {
    if (const std::uint64_t facts = SC_TRY(CountFacts(table, ids))) return Found{.facts = facts};
    for (const pb::Release& release : state().releases()) {
      if (cluster::LastOfPresentBatches(state(), table, release.name())) continue;
      const pb::State released = SC_TRY(cluster::AsReleased(state(), release.name()));
      const pb::Table* then = cluster::FindTable(released, table.schema().name());
      if (then == nullptr) continue;
      if (const std::uint64_t facts = SC_TRY(CountFacts(*then, ids)))
        return Found{.facts = facts, .release = release.name()};
    }
    return Found();
  }

  Result<std::vector<std::string>> ValuesBeside(const pb::Table& table, const Ids& ids,
                                                const pb::ColumnSchema& column) const {
    const std::vector numbers =
        SC_TRY(cluster::FindStoredValues(network_, change_->id(), state().nodes(), table,
                                         SC_TRY(RowsWith(table, ids)), ColumnId{column.id()}));
    std::vector<std::string> values;
    if (column.type() != pb::TYPE_TEXT) {
      for (const std::int64_t number : numbers) values.push_back(std::to_string(number));
      return values;
    }
    const absl::flat_hash_set<std::int64_t> wanted(numbers.begin(), numbers.end());
    cluster::Files files(network_, state().nodes());
    SC_TRY(cluster::ForEachLabel(files, table, ColumnId{column.id()},
                                 [&](std::int64_t number, std::string_view label) {
                                   if (wanted.contains(number)) values.emplace_back(label);
                                 }));
    return values;
  }

 private:
  Search(const Session& session, std::unique_ptr<cluster::Change> change)
      : network_(session.cluster.network()), change_(std::move(change)) {}

  Result<std::uint64_t> CountFacts(const pb::Table& table, const Ids& ids) const {
    return SC_TRY(cluster::FindFacts(network_, *change_, table, SC_TRY(RowsWith(table, ids))))
        .facts;
  }

  // If either column has integers, 007 and 7 are one id.
  Result<pb::RowDrop> RowsWith(const pb::Table& table, const Ids& ids) const {
    const pb::ColumnSchema& column = *IdsNamed(table, ids.column.name());
    const bool are_text = column.type() == pb::TYPE_TEXT && ids.column.type() == pb::TYPE_TEXT;
    cluster::WithdrawalKeys keys;
    for (const std::string& id : ids.values) {
      if (are_text) {
        keys.insert(cluster::WithdrawalKey(id).value_or(0));
      } else if (std::int64_t number = 0; absl::SimpleAtoi(id, &number)) {
        keys.insert(number);
      }
    }
    std::set<std::int64_t> values;
    if (column.type() == pb::TYPE_TEXT) {
      cluster::Files files(network_, state().nodes());
      SC_TRY(cluster::ForEachLabel(files, table, ColumnId{column.id()},
                                   [&](std::int64_t number, std::string_view label) {
                                     if (cluster::IsListed(keys, label)) values.insert(number);
                                   }));
    } else {
      values.insert(keys.begin(), keys.end());
    }
    pb::RowDrop rows;
    if (values.empty() || table.batches() == 0) return rows;
    pb::Mark& mark = *rows.add_marks() = cluster::MarkOfBatches(1, table.batches());
    pb::Mark::Test& test = *mark.add_tests();
    test.set_column(column.id());
    for (const std::int64_t value : values) {
      test.add_ranges(value);
      test.add_ranges(value);
    }
    return rows;
  }

  net::Network& network_;
  std::unique_ptr<cluster::Change> change_;
};

// Most clusters have no table to search, and are spared the change.
Status SearchEach(const Session& session,
                  const std::function<bool(const pb::State&, const pb::Table&)>& is_wanted,
                  const std::function<Status(const Search&, const pb::Table&)>& check) {
  const cluster::SnapshotPtr latest = SC_TRY(session.Reach());
  if (std::ranges::none_of(cluster::LiveTables(latest->state),
                           std::bind_front(is_wanted, std::cref(latest->state)))) {
    return {};
  }
  return session.Persist<void>([&]() -> Status {
    const Search search = SC_TRY(Search::Begin(session));
    for (const pb::Table& table : cluster::LiveTables(search.state())) {
      if (is_wanted(search.state(), table)) SC_TRY(check(search, table));
    }
    return {};
  });
}

std::string OrExcept(const std::string& remedy, const pb::Table& table) {
  return std::format("If they are these people's, {}. Otherwise pass --except {}.", remedy,
                     table.schema().name());
}

}  // namespace

bool OtherEntities::IsOther(const pb::Table& table) const {
  return !IsSameEntity(table.schema().entity(), entity_) &&
         !std::ranges::contains(excepted_, TableId{table.id()});
}

Status OtherEntities::CheckSameIds() const {
  const auto is_wanted = [&](const pb::State&, const pb::Table& table) {
    return IsOther(table) && IdsNamed(table, entity_.name()) != nullptr;
  };
  return SearchEach(
      session_, is_wanted, [&](const Search& search, const pb::Table& table) -> Status {
        const Found found = SC_TRY(search.FindFacts(table, {entity_, ids_}));
        if (found.facts == 0) return {};
        const pb::TableSchema& theirs = table.schema();
        const std::string cause =
            std::format("{} still has these ids in {}, in {} of its rows, since ",
                        found.Place(table), entity_.name(), found.facts);
        if (!theirs.has_entity()) {
          return Fail(code::kInvalid, cause + "it has no entity",
                      OrExcept(found.release.empty() ? "remove them with `shellcube retract`"
                                                     : "drop that release",
                               table));
        }
        return Fail(code::kInvalid,
                    std::format("{}its entity is {} {}", cause, theirs.entity().name(),
                                schema::SqlTypeName(theirs.entity())),
                    OrExcept(std::format("withdraw those rows' {} from it", theirs.entity().name()),
                             table));
      });
}

Status OtherEntities::CheckDoubtedColumns(std::span<const std::int64_t> keys) const {
  const auto has_none = [](const pb::SavedSchema& schema) { return schema.doubts().empty(); };
  if (std::ranges::all_of(SC_TRY(session_.Reach())->state.saved(), has_none)) return {};
  return session_.Persist<void>([&]() -> Status {
    const Search search = SC_TRY(Search::Begin(session_));
    net::Network& network = session_.cluster.network();
    const cluster::Withdrawn withdrawn(network, search.state(),
                                       cluster::Withdrawn::For::kEarlierShare);
    const auto gone = [&](const pb::IdColumn& column) -> Result<cluster::WithdrawalKeys> {
      cluster::WithdrawalKeys given;
      if (!IsSameEntity(column.entity(), entity_)) return given;
      const cluster::WithdrawalKeys all = SC_TRY(withdrawn(column));
      for (const std::int64_t key : keys) {
        if (all.contains(key)) given.insert(key);
      }
      return given;
    };
    const std::vector columns = SC_TRY(cluster::FindDoubts(network, search.state(), gone));
    return columns.empty() ? Status() : std::unexpected(cluster::DoubtError(columns));
  });
}

Result<std::vector<std::string>> OtherEntities::DoubtedColumns() const {
  using Names = std::vector<std::string>;
  if (SC_TRY(session_.Reach())->state.saved().empty()) return Names();
  return session_.Persist<Names>([&]() -> Result<Names> {
    const Search search = SC_TRY(Search::Begin(session_));
    return cluster::DoubtedColumns(session_.cluster.network(), search.state(), entity_);
  });
}

Status OtherEntities::CheckOtherIds() const {
  const auto links_to = [&](const pb::Table& other) {
    return [&](const pb::Table& own) {
      return IsSameEntity(own.schema().entity(), entity_) &&
             IdsNamed(own, other.schema().entity().name()) != nullptr;
    };
  };
  // Their rows also name clinics and doctors, which may be other tables' entities.
  const auto is_wanted = [&](const pb::State& state, const pb::Table& table) {
    return IsOther(table) && table.schema().has_entity() &&
           NamesAPerson(table.schema().entity().name()) &&
           IdsNamed(table, entity_.name()) == nullptr &&
           std::ranges::any_of(cluster::LiveTables(state), links_to(table));
  };
  return SearchEach(
      session_, is_wanted, [&](const Search& search, const pb::Table& table) -> Status {
        const std::string& name = table.schema().entity().name();
        for (const pb::Table& own : cluster::LiveTables(search.state())) {
          if (!links_to(table)(own)) continue;
          const pb::ColumnSchema& link = *IdsNamed(own, name);
          const std::vector seconds = SC_TRY(search.ValuesBeside(own, {entity_, ids_}, link));
          const Found found = SC_TRY(search.FindFacts(table, {link, seconds}));
          if (found.facts == 0) continue;
          return Fail(
              code::kInvalid,
              std::format("{} has facts under the {} that {} gives these people: {}. Nobody "
                          "has been withdrawn",
                          found.Place(table), name, own.schema().name(), SomeOf(seconds)),
              OrExcept("withdraw those ids from it first", table));
        }
        return {};
      });
}

}  // namespace shellcube::load
