#include "postgres/session/snapshot.h"

#include "postgres/nodes.h"
#include "postgres/plan/small_counts.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/draft_log.h"
#include "postgres/session/holders.h"
#include "postgres/session/shared_tables.h"
#include "postgres/session/statement.h"
#include "postgres/session/traffic.h"
#include "postgres/settings.h"
#include "schema/column_changes.h"
#include "store/guarded_mapping.h"

namespace shellcube::postgres {
namespace {

// The coordinator describes each version to a connection only once.
Snapshot::News known;

// An idle session keeps none, or a deleted image would stay on the disk after a purge.
std::vector<std::shared_ptr<const schema::Dictionary>> mapped;
int pins = 0;

Result<schema::Dictionary> MapDictionary(const std::string& path) {
  auto opened =
      schema::Dictionary::Open(SC_TRY(store::MapForCheckedReads(path)), [path](const Error& error) {
        ReportDamagedImage(known.connection, path);
        Raise(*Own<Error>(error));
      });
  if (!opened) ReportDamagedImage(known.connection, path);
  return opened;
}

std::shared_ptr<const FactTables> TablesOf(const pb::PinReply& reply) {
  auto tables = std::make_shared<FactTables>();
  for (const pb::PinnedTable& table : reply.tables()) {
    tables->push_back(std::make_unique<FactTable>(table));
  }
  return tables;
}

}  // namespace

FactTable::FactTable(pb::PinnedTable table) : table_(std::move(table)) {
  for (const schema::ColumnRef& column : schema::Columns(table_.schema())) {
    columns_.emplace(schema::KeyOf(*column.column), column);
  }
}

const schema::ColumnRef* FactTable::Find(Oid relation, AttrNumber attribute) const {
  // It has turned ordinary under a cursor.
  if (table_.has_derived() && attribute > 0 && !TableIdOf(relation)) {
    const bool is_entity = table_.schema().has_entity() &&
                           std::cmp_equal(attribute - 1, table_.derived().entity_position());
    const ColumnId id =
        is_entity ? kEntityColumn : ColumnId(std::to_underlying(kFirstUserColumn) + attribute - 1);
    for (const schema::ColumnRef& column : columns_ | std::views::values) {
      if (column.id() == id) return &column;
    }
    return nullptr;
  }
  const auto found = columns_.find(KeyOf(relation, attribute));
  return found == columns_.end() ? nullptr : &found->second;
}

bool FactTable::IsDropped(Oid relation, AttrNumber attribute) const {
  if (attribute <= 0) return false;
  HeapTuple shown = SearchSysCacheAttNum(relation, attribute);
  if (shown == nullptr) return true;
  ReleaseSysCache(shown);
  return !table_.schema().changes().empty() &&
         schema::IsDropped(table_.schema(),
                           std::to_underlying(schema::IdInKey(KeyOf(relation, attribute))));
}

const schema::ColumnDictionary& FactTable::Members(const schema::ColumnRef& column) const {
  if (dictionary_.expired()) {
    auto& opened = OwnOrRaise([&] { return MapDictionary(table_.dictionary_path()); });
    dictionary_ = mapped.emplace_back(std::make_shared<schema::Dictionary>(std::move(opened)));
  }
  return dictionary_.lock()->column(column.id());
}

std::string_view KeyOf(Oid relation, AttrNumber attribute) {
  if (attribute <= 0) return {};
  for (const auto* option : Each<DefElem>(GetForeignColumnOptions(relation, attribute))) {
    if (strcmp(option->defname, "shellcube_id") == 0) return strVal(option->arg);
  }
  return {};
}

std::optional<std::uint32_t> TableIdOf(Oid relation) {
  if (get_rel_relkind(relation) != RELKIND_FOREIGN_TABLE) return std::nullopt;
  for (const auto* option : Each<DefElem>(GetForeignTable(relation)->options)) {
    if (strcmp(option->defname, "shellcube_id") == 0) return atooid(strVal(option->arg));
  }
  return std::nullopt;
}

bool IsDerived(Oid relation) {
  return get_rel_relkind(relation) == RELKIND_FOREIGN_TABLE &&
         GetForeignServerIdByRelId(relation) == get_foreign_server_oid(kDerivedServer, true);
}

// The owner of a derived table must gain nothing by changing its options.
const FactTable* FindTable(const FactTables& tables, Oid relation) {
  const auto is_in_its_schema = [&](const pb::Derived& derived) {
    const Oid schema = get_rel_namespace(relation);
    if (derived.schema() == get_namespace_name(schema)) return true;
    const std::optional<Holder> holder = HolderOfSchema(schema);  // It may have made way.
    return holder && holder->is_removed && holder->token == derived.owner();
  };
  const std::optional<std::uint32_t> id = TableIdOf(relation);
  for (const auto& table : tables) {
    const pb::PinnedTable& described = table->description();
    if (described.id() != id || described.has_derived() != IsDerived(relation)) continue;
    const bool is_it = described.has_derived()
                           ? superuser() || is_in_its_schema(described.derived())
                           : table->name() == get_rel_name(relation);
    if (is_it) return table.get();
  }
  return nullptr;
}

const Snapshot::News& Snapshot::Latest() { return known; }

void Snapshot::Look() {
  MemoryContext scratch =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube look", ALLOCSET_SMALL_SIZES);
  InContext(scratch, [] {
    Own<Snapshot>()->PinVersion();
    return true;
  });
  MemoryContextDelete(scratch);
}

std::shared_ptr<Snapshot> Snapshot::WithPresentDrafts(std::shared_ptr<Snapshot> snapshot) {
  if (!snapshot->present_.tables || snapshot->step_ == LastStep()) return snapshot;
  auto other = std::make_shared<Snapshot>();
  other->serial_at_start = snapshot->serial_at_start;
  other->base_ = snapshot->base_ ? snapshot->base_ : std::move(snapshot);
  return other;
}

Snapshot::~Snapshot() { Unpin(); }

void Snapshot::Unpin() {
  if (!std::exchange(present_.tables, nullptr)) return;
  if (--pins == 0) mapped.clear();
  Release(connection_, version_);
}

void Snapshot::PinAnew() {
  Unpin();
  PinVersion();
}

bool Snapshot::HasSameFacts(const Snapshot& other) const {
  return present_.epoch == other.present_.epoch &&
         (!read_.tables || read_.release == CurrentSettings().release);
}

void Snapshot::Pin() {
  const char* release = CurrentSettings().release;
  if (base_) base_->Pin();
  PinVersion();
  if (!read_.tables) read_ = *release == '\0' ? present_ : OpenRelease(release);
  if (read_.release != release) {
    Raise(ERRCODE_ACTIVE_SQL_TRANSACTION,
          "shellcube.release has changed since this statement or transaction began to read",
          "A statement, and a REPEATABLE READ transaction, read one epoch. Set it before they "
          "start.");
  }
}

const Snapshot::Facts& Snapshot::OpenRelease(const char* name) const {
  // A session nearly always asks for the same again.
  static Facts last;
  static std::shared_ptr<const FactTables> last_present;
  if (!IsCurrentConnection(connection_)) RaiseConnectionLost();
  if (last_present == present_.tables && last.release == name) return last;
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  request.mutable_named_release()->set_version(version_);
  request.mutable_named_release()->set_name(name);
  const pb::BackendReply& reply = *Call(request).message;
  RaiseAnyFailure(reply);
  last = {.release = name, .epoch = reply.pin().epoch(), .tables = TablesOf(reply.pin())};
  last_present = present_.tables;
  return last;
}

void Snapshot::PinVersion() {
  if (present_.tables) return;
  // An analyst's code would be under the administrator's policies, and nothing would audit it.
  if (IsGatewaysOwn() && InSecurityRestrictedOperation() && !superuser())
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE, "an object can't read the cluster as it is being copied");
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  const Clock::time_point asked = Clock::now();
  std::optional<Reply> reply;
  // An idle connection may date from before the coordinator last started.
  for (int attempt = 0; attempt < 2 && !reply; ++attempt) {
    connection_ = Connect();
    if (known.connection != connection_) known = {.connection = connection_};
    if (base_ && base_->connection_ != connection_) RaiseConnectionLost();
    request.mutable_pin()->set_known_version(base_ ? 0 : known.number);
    request.mutable_pin()->set_base(base_ ? base_->version_ : 0);
    request.mutable_pin()->set_step(step_ = LastStep());
    reply = TryCall(request);
  }
  if (!reply) RaiseConnectionLost();
  RaiseAnyFailure(*reply->message);
  const pb::PinReply& pin = reply->message->pin();
  if (!base_) {
    if (!known.tables || known.number != pin.version() || !pin.tables().empty())
      known.tables = TablesOf(pin);
    known.version = pin.base();
    known.step = step_;
    known.number = pin.version();
    known.access_serial = pin.access_serial();
    known.asked = asked;
  }
  version_ = pin.version();
  cluster_version_ = pin.base();
  erasure_serial_ = pin.erasure_serial();
  access_serial_ = pin.access_serial();
  saved_serial_ = pin.saved_serial();
  present_ = {.epoch = pin.epoch(), .tables = base_ ? TablesOf(pin) : known.tables};
  ++pins;
}

const FactTable& Snapshot::Table(Oid relation) const {
  if (const FactTable* table = FindTable(*read_.tables, relation)) return *table;
  // This transaction has made it an ordinary table since the statement began.
  if (const auto draft = std::ranges::find(Drafts(), relation, &Draft::relation);
      draft != Drafts().end() && get_rel_relkind(relation) == RELKIND_RELATION) {
    for (const auto& table : *read_.tables) {
      if (table->description().id() == draft->table) return *table;
    }
  }
  Raise(ERRCODE_UNDEFINED_TABLE,
        psprintf("the cluster has no table \"%s\" at epoch " UINT64_FORMAT, get_rel_name(relation),
                 read_.epoch),
        read_.release.empty()
            ? "It has been dropped, or was created after this transaction began."
            : "It was created after the release was named. RESET shellcube.release to read it.");
}

Outcome Snapshot::Run(const FactTable& table, pb::Cuboid& cuboid, bool plan_only,
                      const pb::SliceRange* slices) const {
  if (!IsCurrentConnection(connection_)) RaiseConnectionLost();
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  pb::RunRequest& run = *request.mutable_run();
  run.set_version(version_);
  run.set_named_release(read_.release);
  run.set_table(table.description().id());
  run.unsafe_arena_set_allocated_cuboid(&cuboid);
  run.set_use_result_cache(CurrentSettings().result_cache);
  run.set_strategy(static_cast<pb::Strategy>(CurrentSettings().strategy));
  run.set_avoid_cubes(!CurrentSettings().use_cubes);
  const Policies& policies = StatementPolicies();
  *run.mutable_policies() = policies.list();
  // A slice may have only a few participants.
  if (policies.min_participants() != 0 && slices != nullptr)
    RefuseUnmasked("work that the nodes can't do");
  run.set_plan_only(plan_only);
  if (slices != nullptr) *run.mutable_slices() = *slices;
  run.set_backend_pid(static_cast<std::uint32_t>(MyProcPid));
  run.set_user(Checksum(GetUserNameFromId(GetSessionUserId(), false)));
  run.set_statement(static_cast<std::uint64_t>(GetCurrentStatementStartTimestamp()));
  const Reply reply = Call(request);
  if (plan_only || reply.message->has_failure()) return {.reply = reply.message};
  // The coordinator had room for it, and only decoding tells its size.
  const query::Answer& answer = OwnOrRaise([&] { return query::DecodeAnswer(reply.attachment); });
  std::size_t bytes = 0;
  for (const query::AnswerTable& answered : answer.tables) {
    bytes += query::MemoryBytes(answered);
    CountTraffic({.rows = answered.rows});
  }
  if (bytes >= kSizeableBytes) DrawMemory(bytes);
  return {.reply = reply.message, .answer = &answer};
}

}  // namespace shellcube::postgres
