#include "postgres/session/views.h"

#include <format>
#include <map>

#include "cube/state_id.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/holders.h"
#include "postgres/session/rights.h"
#include "postgres/session/statement.h"

namespace shellcube::postgres {
namespace {

bool MayReadAll(Oid relation) {
  return pg_class_aclcheck(relation, GetUserId(), ACL_SELECT) == ACLCHECK_OK;
}

bool MaySee(const FactTable& table) {
  const Oid relation = RelationOf(table);
  return OidIsValid(relation) &&
         (MayReadAll(relation) ||
          pg_attribute_aclcheck_all(relation, GetUserId(), ACL_SELECT, ACLMASK_ANY) == ACLCHECK_OK);
}

// What is known of the whole table would then tell of the hidden part. Requires: MaySee was asked
// first, since a grant may have come with a policy after the statement began.
bool IsRestricted(const FactTable& table) {
  const pb::TableSchema& schema = table.description().schema();
  return StatementPolicies().Restrict(schema) || PresentPolicies().Restrict(schema) ||
         RunsForNarrowerUser(schema);
}

SqlValue SizeOfCluster(std::uint64_t size) {
  const auto is_lent = [](const auto& table) {
    return RunsForNarrowerUser(table->description().schema());
  };
  const bool is_hidden =
      !StatementPolicies().empty() || std::ranges::any_of(*Snapshot::Latest().tables, is_lent);
  return is_hidden ? SqlValue() : UInt64GetDatum(size);
}

// For what the coordinator has just described, which is no part of the statement's snapshot.
Vector<std::string_view> VisibleNames() {
  Vector<std::string_view> names;
  for (const auto& table : *Snapshot::Latest().tables) {
    if (MaySee(*table) && !IsRestricted(*table)) names.emplace_back(CString(table->name()));
  }
  return names;
}

const pb::DescribeReply& Describe(pb::DescribeRequest::Subject subject, std::uint32_t table = 0) {
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  request.mutable_describe()->set_subject(subject);
  request.mutable_describe()->set_table(table);
  request.mutable_describe()->set_version(StatementSnapshot().version());
  const pb::BackendReply& reply = *Call(request).message;
  RaiseAnyFailure(reply);
  return reply.describe();
}

std::uint64_t FactsOf(const pb::PinnedTable& table) {
  return table.has_erased_rows() ? Describe(pb::DescribeRequest::FACTS, table.id()).facts()
                                 : table.rows();
}

Datum TimeDatum(std::int64_t unix_s) { return TimestampTzGetDatum(time_t_to_timestamptz(unix_s)); }

}  // namespace

bool MayRead(const FactTable& table, Oid relation, const std::string& column) {
  const AttrNumber attribute = get_attnum(relation, column.c_str());
  const schema::ColumnRef* shown = table.Find(relation, attribute);
  return shown != nullptr && shown->name() == column &&
         (MayReadAll(relation) ||
          pg_attribute_aclcheck(relation, attribute, GetUserId(), ACL_SELECT) == ACLCHECK_OK);
}

Vector<const FactTable*> VisibleTables() {
  Vector<const FactTable*> visible;
  for (const auto& table : StatementSnapshot().tables()) {
    if (MaySee(*table)) visible.push_back(table.get());
  }
  return visible;
}

Listing::Listing(FunctionCallInfo call) : result_(castNode(ReturnSetInfo, call->resultinfo)) {
  InitMaterializedSRF(call, 0);
}

void Listing::Add(std::initializer_list<SqlValue> row) const {
  constexpr std::size_t kMaxColumns = 8;
  std::array<Datum, kMaxColumns> values{};
  std::array<bool, kMaxColumns> nulls{};
  for (const auto& [value, datum, is_null] : std::views::zip(row, values, nulls)) {
    datum = value.value_or(0);
    is_null = !value;
  }
  tuplestore_putvalues(result_->setResult, result_->setDesc, values.data(), nulls.data());
}

void ListTables(const Listing& listing) {
  for (const FactTable* table : VisibleTables()) {
    listing.Add({TextDatum(table->name()), IsRestricted(*table)
                                               ? SqlValue()
                                               : UInt64GetDatum(FactsOf(table->description()))});
  }
}

void ListColumns(const Listing& listing) {
  constexpr std::array kRoles{"entity", "level", "measure"};
  for (const FactTable* table : VisibleTables()) {
    const pb::TableSchema& schema = table->description().schema();
    const auto& fragment_by = table->description().layout().fragment_by();
    const Oid relation = RelationOf(*table);
    for (const schema::ColumnRef& column :
         *Own<std::vector<schema::ColumnRef>>(schema::Columns(schema))) {
      if (!MayRead(*table, relation, column.name())) continue;
      const bool is_level = column.role == schema::Role::kLevel;
      const std::string_view dimension =
          is_level ? std::string_view(schema.dimensions(column.dimension).name()) : "";
      const auto of_level = [&](Datum value) { return is_level ? value : SqlValue(); };
      listing.Add({TextDatum(table->name()), TextDatum(column.name()),
                   TextDatum(*Own<std::string>(schema::SqlTypeName(*column.column))),
                   TextDatum(kRoles[std::to_underlying(column.role)]),
                   of_level(TextDatum(dimension)), of_level(Int32GetDatum(column.position + 1)),
                   of_level(BoolGetDatum(std::ranges::contains(fragment_by, dimension)))});
    }
  }
}

void ListGroups(const Listing& listing) {
  for (const FactTable* table : VisibleTables()) {
    for (int number = 1; const pb::CubeGroup& group : table->description().layout().groups()) {
      for (const std::string& dimension : group.dimensions()) {
        listing.Add({TextDatum(table->name()), Int32GetDatum(number), TextDatum(dimension)});
      }
      ++number;
    }
  }
}

void ListCuboids(const Listing& listing) {
  constexpr std::array kFunctions{"count", "min", "max", "sum", "sum"};  // By query::StateKind.
  const pb::DescribeReply& described = Describe(pb::DescribeRequest::CUBOIDS);
  for (const FactTable* table : VisibleTables()) {
    if (IsRestricted(*table)) continue;
    auto& readable = *Own<std::map<std::uint32_t, std::string>>();
    for (const schema::ColumnRef& column :
         *Own<std::vector<schema::ColumnRef>>(schema::Columns(table->description().schema()))) {
      if (MayRead(*table, RelationOf(*table), column.name()))
        readable[column.column->id()] = column.name();
    }
    for (const auto& row : described.cuboids()) {
      const pb::LearnedCuboid& cuboid = row.cuboid();
      const auto is_readable = [&](std::uint32_t column) { return readable.contains(column); };
      const auto column_of = [](std::uint32_t state) { return cube::StateOf(state).column; };
      if (row.table() != table->description().id() ||
          (cuboid.has_people() && !is_readable(std::to_underlying(kEntityColumn))) ||
          !std::ranges::all_of(cuboid.levels(), is_readable) ||
          !std::ranges::all_of(cuboid.states(), is_readable, column_of)) {
        continue;
      }
      const auto list = [&](const auto& ids) -> std::string& {
        std::string& names = *Own<std::string>();
        for (const std::uint32_t id : ids)
          names.append(names.empty() ? "" : ", ").append(readable[id]);
        return names;
      };
      const std::string& levels = list(cuboid.levels());
      std::string& aggregates = *Own<std::string>("count(*)");
      if (const pb::People& people = cuboid.people(); cuboid.has_people()) {
        aggregates = std::format("count(DISTINCT {})", readable[std::to_underlying(kEntityColumn)]);
        if (!people.apart().empty()) aggregates.append(" per ").append(list(people.apart()));
        if (people.latest() != 0) aggregates.append(" since ").append(readable[people.latest()]);
      }
      for (const std::uint32_t state : cuboid.states()) {
        aggregates +=
            std::format(", {}({})", kFunctions.at(std::to_underlying(cube::StateOf(state).kind)),
                        readable[column_of(state)]);
      }
      listing.Add({TextDatum(table->name()), UInt32GetDatum(cuboid.id()), TextDatum(levels),
                   TextDatum(aggregates), UInt64GetDatum(cuboid.cells()),
                   UInt64GetDatum(cuboid.bytes()), UInt64GetDatum(row.hits())});
    }
  }
}

void ListBatches(const Listing& listing) {
  const pb::DescribeReply& described = Describe(pb::DescribeRequest::BATCHES);
  Vector<std::string_view> visible;
  for (const FactTable* table : VisibleTables()) {
    if (!IsRestricted(*table)) visible.emplace_back(table->name());
  }
  for (const auto& batch : described.batches()) {
    if (!std::ranges::contains(visible, batch.table())) continue;
    listing.Add({TextDatum(batch.table()), TextDatum(batch.name()), UInt64GetDatum(batch.epoch()),
                 UInt64GetDatum(batch.rows()), TimeDatum(batch.committed_unix_ms() / 1000),
                 BoolGetDatum(batch.retracted())});
  }
}

void ListDerivedTables(const Listing& listing) {
  const auto is_own = [](const pb::Derived& derived) {
    const auto holder =
        HolderOnBehalfOf(GetUserId(), get_namespace_oid(derived.schema().c_str(), true));
    return holder && holder->token == derived.owner();
  };
  for (const auto& table : Describe(pb::DescribeRequest::DERIVED).derived()) {
    const pb::Derived& derived = table.derived();
    if (!superuser() && !is_own(derived)) continue;
    ArrayBuildState* sources = initArrayResult(TEXTOID, CurrentMemoryContext, false);
    for (const pb::DerivedSource& source : derived.sources())
      accumArrayResult(sources, TextDatum(source.schema().name()), false, TEXTOID,
                       CurrentMemoryContext);
    listing.Add({TextDatum(derived.schema()), TextDatum(derived.definition().name()),
                 UInt64GetDatum(table.bytes()), TextDatum(derived.made().author()),
                 TextDatum(derived.made().statement()), UInt64GetDatum(derived.made().epoch()),
                 TimeDatum(derived.made().unix_s()),
                 makeArrayResult(sources, CurrentMemoryContext)});
  }
}

void ListReleases(const Listing& listing) {
  for (const auto& report : Describe(pb::DescribeRequest::RELEASES).releases()) {
    const pb::Release& release = report.release();
    const bool changed = release.changed_epoch() != 0;
    listing.Add({TextDatum(release.name()), UInt64GetDatum(release.epoch()),
                 TimeDatum(release.named_unix_s()), BoolGetDatum(changed),
                 changed ? UInt64GetDatum(release.changed_epoch()) : SqlValue(),
                 SizeOfCluster(report.kept_bytes())});
  }
}

void ListNodes(const Listing& listing) {
  for (const auto& node : Describe(pb::DescribeRequest::NODES).nodes()) {
    listing.Add({TextDatum(node.name()), TextDatum(node.address()), TextDatum(node.state()),
                 SizeOfCluster(node.shards()), SizeOfCluster(node.bytes()),
                 UInt32GetDatum(node.requests_in_flight())});
  }
}

void ListQueries(const Listing& listing) {
  const pb::DescribeReply& described = Describe(pb::DescribeRequest::QUERIES);
  const Vector<std::string_view> visible = VisibleNames();
  for (const auto& query : described.queries()) {
    if (!std::ranges::contains(visible, query.table())) continue;
    listing.Add({UInt32GetDatum(query.backend_pid()), TextDatum(query.table()),
                 UInt64GetDatum(query.epoch()), TextDatum(query.stage()),
                 Float8GetDatum(static_cast<double>(query.elapsed_us()) / 1000)});
  }
}

}  // namespace shellcube::postgres
