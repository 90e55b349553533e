#include "gateway/postgres/saved_copier.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <format>
#include <ranges>
#include <set>

#include "cluster/saved/derived_ties.h"
#include "cluster/saved/saved_rows.h"
#include "cluster/snapshot.h"
#include "gateway/postgres/foreign_tables.h"
#include "gateway/postgres/removed_owners.h"
#include "gateway/postgres/shared_rows.h"
#include "gateway/set_aside_name.h"

namespace shellcube::gateway {
namespace {

// As for a change of a fact table's columns.
constexpr std::chrono::seconds kGrace{5};

constexpr std::string_view kPresentColumns = R"(
  SELECT (SELECT option_value FROM pg_options_to_table(ftoptions) WHERE option_name = 'shellcube_id'),
    attname, format_type(atttypid, atttypmod),
    (SELECT option_value FROM pg_options_to_table(attfdwoptions) WHERE option_name = 'shellcube_id')
  FROM pg_foreign_table JOIN pg_attribute ON attrelid = ftrelid
  WHERE ftrelid = to_regclass({}) AND attnum > 0 AND NOT attisdropped ORDER BY attnum)";

constexpr std::string_view kNameOfDerived = R"(
  SELECT relname FROM pg_foreign_table JOIN pg_class ON oid = ftrelid
  WHERE 'shellcube_id={}' = ANY (ftoptions) AND relname = {})";

// It is then as any earlier or dropped foreign table: see foreign_tables.h and set_aside.h.
constexpr std::string_view kMovingAside = R"(
  SELECT format('ALTER TABLE %s RENAME TO %2$I; ALTER TABLE %3$I.%2$I SET SCHEMA %4$I', oid::regclass,
    format('%s ({2}, %s)', CASE WHEN octet_length({0}) <= 40 THEN {0} END, oid),
    'shellcube sources', 'shellcube private')
  FROM pg_class WHERE oid = {1}::regclass)";

// To make something in the schema {1}, and to use the schemas {2} and the types {3}.
constexpr std::string_view kRightsLacked = R"(
  SELECT string_agg(privilege, ', ') || ' ON SCHEMA ' || quote_ident(nspname)
  FROM unnest(ARRAY['USAGE', 'CREATE']) privilege, pg_namespace
  WHERE (nspname = {1} OR (privilege = 'USAGE' AND nspname = ANY (ARRAY[{2}]::text[])))
    AND NOT has_schema_privilege({0}::regrole, oid, privilege) GROUP BY nspname
  UNION ALL SELECT 'USAGE ON TYPE ' || type FROM unnest(ARRAY[{3}]::text[]) name, to_regtype(name) type
  WHERE NOT has_type_privilege({0}::regrole, type, 'USAGE'))";

constexpr std::string_view kAncestors = R"(
  WITH RECURSIVE line (oid) AS (
    SELECT {}::oid UNION SELECT inhparent FROM pg_inherits JOIN line ON inhrelid = oid)
  SELECT oid::regclass FROM line)";

std::string Bytea(const google::protobuf::Message& message) {
  return std::format("'\\x{}'", absl::BytesToHexString(message.SerializeAsString()));
}

std::string QualifiedNameIn(const std::string& key) {
  return cluster::NameInKey(key).substr(key.find(' ') + 1);
}

bool IsGrant(const pb::SavedSetting& setting) { return setting.sql().starts_with("GRANT "); }

// A removal renames the grantee's role.
std::string WithGrantee(const std::string& grant, const std::string& grantee) {
  constexpr std::string_view kOption = " WITH GRANT OPTION";
  return std::format("{} TO {}{}", grant.substr(0, grant.rfind(" TO ")), grantee,
                     grant.ends_with(kOption) ? kOption : "");
}

}  // namespace

// PostgreSQL's codes for a duplicate relation, function, and type or collation.
bool IsDuplicate(const Error& error) {
  return error.Is("42P07") || error.Is("42723") || error.Is(code::kDuplicate);
}

Result<pb::SavedCleared> SavedCopier::Clear(const Context& context,
                                            const pb::SavedClearing& request) {
  const auto rows = SC_TRY(context.transaction.session().Insist(
      std::format(R"(SELECT encode("shellcube private".clear_saved({}), 'hex'))", Bytea(request)),
      kGrace));
  std::string bytes;
  pb::SavedCleared cleared;
  SC_CHECK(absl::HexStringToBytes(rows[0][0], &bytes) && cleared.ParseFromString(bytes));
  return cleared;
}

Status SavedCopier::DropFormers(const Context& context) {
  const std::string sql = R"(SELECT "shellcube private".drop_formers())";
  return context.may_end_others ? context.transaction.ChangeEndingReaders(sql)
                                : context.transaction.ChangeUnlessHeld(sql);
}

SavedCopier::SavedCopier(const Context& context, const pb::SavedCleared::Local& local)
    : context_(&context), object_(&local.object()), local_(&local) {}

SavedCopier::SavedCopier(const Context& context, const pb::SavedObject& object, SavedCopy copy)
    : context_(&context), object_(&object), copy_(std::move(copy)) {}

Result<std::string> SavedCopier::Ask(const std::string& sql) {
  PostgresSession& session = context_->transaction.session();
  const auto rows =
      SC_TRY(context_->may_end_others ? session.Insist(sql, kGrace)
                                      : session.Run("SET LOCAL lock_timeout = 10;" + sql));
  return rows.empty() ? "" : rows[0][0];
}

Status SavedCopier::Call(std::string_view function, const std::string& arguments) {
  SC_TRY(Ask(std::format(R"(SELECT "shellcube private".{}({}))", function, arguments)));
  return {};
}

std::string SavedCopier::Catalog() const {
  const std::string kind = object_->key().substr(0, object_->key().find(' '));
  return std::format("'pg_{}'::regclass", kind == "relation"  ? "class"
                                          : kind == "routine" ? "proc"
                                          : kind == "schema"  ? "namespace"
                                          : kind == "type"    ? "type"
                                                              : "collation");
}

Result<std::string> SavedCopier::RunAs(const std::string& token, const std::string& sql) {
  const bool is_local = local_ != nullptr && token.empty();
  const std::string* role =
      is_local ? &local_->owner() : RoleWith(context_->roles, token, /*may_be_removed=*/true);
  if (role == nullptr) return Fail(code::kNotFound, "its owner has been removed");
  if (local_ != nullptr) return RunWithRightsLent(token, *role, sql);  // Its texts are fresh.
  std::string made;
  const auto run = [&]() -> Status {
    made = SC_TRY(RunWithRightsLent(token, *role, sql));
    return {};
  };
  SC_TRY(WithSchemasAsWritten(context_->transaction.session(), context_->state, context_->roles,
                              *object_, run));
  return made;
}

// What one has made in another's schema, or with a type, must outlast the right to do so. A removal
// takes the use of all others' schemas.
Result<std::string> SavedCopier::RunWithRightsLent(const std::string& token,
                                                   const std::string& role,
                                                   const std::string& sql) {
  PostgresSession& session = context_->transaction.session();
  const std::string name = session.Literal(session.Name(role));
  const bool is_local = local_ != nullptr && token.empty();
  const bool is_removed = !is_local && context_->roles.at(role).is_removed();
  const bool is_owner = token == object_->definition().owner();
  const bool is_guest = is_owner && token != cluster::TokenInKey(object_->key());
  std::set<std::string> schemas;
  std::vector<std::string> types;
  for (const std::string& key : object_->needs()) {
    if (is_owner && is_removed) schemas.insert(session.Literal(SchemaInKey(key)));
    if (is_owner && key.starts_with("type "))
      types.push_back(session.Literal(QualifiedNameIn(key)));
  }
  PostgresSession::Rows lent;
  if (is_guest || !schemas.empty() || !types.empty()) {
    lent = SC_TRY(session.Run(std::format(
        kRightsLacked, name, is_guest ? session.Literal(SchemaInKey(object_->key())) : "NULL",
        absl::StrJoin(schemas, ", "), absl::StrJoin(types, ", "))));
  }
  for (const auto& right : lent)
    SC_TRY(Ask(std::format("GRANT {} TO {}", right[0], session.Name(role))));
  std::string made =
      SC_TRY(Ask(std::format(R"(SELECT "shellcube private".run_as({}::regrole, {}, {}))", name,
                             session.Literal(sql), is_local)));
  for (const auto& right : lent)
    SC_TRY(Ask(std::format("REVOKE {} FROM {}", right[0], session.Name(role))));
  return made;
}

// Gives the word for what it stands for, or null if none was needed.
Result<const char*> SavedCopier::MakeStandIn(const pb::SavedSource& source) {
  PostgresSession& session = context_->transaction.session();
  const auto present = SC_TRY(session.Run(
      std::format(kPresentColumns, session.Literal(TableName(session, source.table())))));
  const bool is_dropped = cluster::FindTable(context_->state, source.table()) == nullptr &&
                          (local_ == nullptr || present.empty());
  if (present.empty() && !is_dropped)
    return Fail(code::kNotFound, std::format("the table {} isn't here yet", source.table()));
  const auto is_same = [](const auto& pair) {
    const auto& [row, column] = pair;
    return row[1] == column.name() && row[2] == column.type() && row[3] == column.key();
  };
  if (!is_dropped && source.name() == source.table() &&
      std::ssize(present) >= source.columns_size() &&
      std::ranges::all_of(std::views::zip(present, source.columns()), is_same))
    return nullptr;
  const auto define = [&](std::string* out, const pb::SavedSource::Column& column) {
    *out += std::format("{} {} OPTIONS (shellcube_id {})", session.Name(column.name()),
                        column.type(), session.Literal(column.key()));
  };
  const std::string options = is_dropped ? "'0'"  // No table has that id.
                                         : std::format("{}, {} {}", session.Literal(present[0][0]),
                                                       kSuccessor, session.Literal(source.table()));
  SC_TRY(Ask(std::format(
      R"(CREATE FOREIGN TABLE "shellcube sources".{} ({}) SERVER shellcube OPTIONS (shellcube_id {}))",
      session.Name(source.name()), absl::StrJoin(source.columns(), ", ", define), options)));
  if (!is_dropped) return "earlier";
  // Its readers are to hear that it has been dropped.
  SC_TRY(Ask(std::format(R"(GRANT SELECT ON "shellcube sources".{} TO PUBLIC)",
                         session.Name(source.name()))));
  return "dropped";
}

// Its text means the fact tables' columns as they were when it was written.
Result<std::string> SavedCopier::Define(const std::string& sql) {
  const PostgresSession& session = context_->transaction.session();
  std::vector<std::pair<const pb::SavedSource*, const char*>> stood_in;
  for (const pb::SavedSource& source : object_->definition().sources()) {
    if (const char* word = SC_TRY(MakeStandIn(source))) stood_in.emplace_back(&source, word);
  }
  std::string made = SC_TRY(RunAs(object_->definition().owner(), sql));
  for (const auto& [source, word] : stood_in) {
    const std::string name = R"("shellcube sources".)" + session.Name(source->name());
    SC_TRY(Ask(SC_TRY(Ask(std::format(kMovingAside, session.Literal(source->table()),
                                      session.Literal(name), word)))));
  }
  return made;
}

// Leaves `copy_.object` empty if its owner is to make it.
Status SavedCopier::FindOrMakeSchema() {
  PostgresSession& session = context_->transaction.session();
  const std::string& owner = object_->definition().owner();
  const std::string* role = RoleWith(context_->roles, owner, /*may_be_removed=*/true);
  if (role == nullptr) return Fail(code::kNotFound, "its owner has been removed");
  const std::string written = SchemaInKey(object_->key());
  std::string name = SC_TRY(SchemaNow(session, context_->state, context_->roles, owner, written));
  if (name.empty()) {  // A removed user may make none.
    name = written;
    SC_TRY(Ask(
        std::format("CREATE SCHEMA {} AUTHORIZATION {}", session.Name(name), session.Name(*role))));
  }
  copy_.object = SC_TRY(
      Ask(std::format("SELECT oid FROM pg_namespace WHERE nspname = {} AND nspowner = {}::regrole",
                      session.Literal(name), session.Literal(session.Name(*role)))));
  return {};
}

Status SavedCopier::MakeEmpty() {
  PostgresSession& session = context_->transaction.session();
  copy_ = {};
  const pb::SavedDefinition& definition = object_->definition();
  if (object_->key().starts_with("schema ")) {
    SC_TRY(FindOrMakeSchema());
    if (!copy_.object.empty()) return {};
    if (definition.sql().empty()) return Fail(code::kNotFound, "it has been dropped or renamed");
  }
  if (definition.sql().empty()) return Fail(code::kInvalid, "a type of its rows has other fields");
  for (const std::string& text : object_->needs()) {
    const std::optional<cluster::DerivedNeed> need = cluster::DerivedNeedIn(text);
    // A local object was described on what its tables are about to become.
    if (need && local_ == nullptr &&
        SC_TRY(Ask(std::format(kNameOfDerived, need->table, session.Literal(need->name)))).empty())
      return Fail(code::kNotFound,
                  std::format("the table {} that it reads isn't here", need->name));
  }
  copy_.object = SC_TRY(Define(definition.sql()));
  return {};
}

Status SavedCopier::Make() {
  SC_TRY(MakeEmpty());
  SC_TRY(Fill(/*is_new=*/true));
  // Others' objects may need these rights to be made.
  SC_TRY(ClearSettings());
  return Apply(IsGrant);
}

Status SavedCopier::ForEachPartAfter(
    std::uint64_t place, absl::FunctionRef<Status(const pb::SharedRows&, bool is_removal)> visit) {
  std::optional<cluster::SchemaFiles> files;
  for (const pb::SavedPart& part : object_->parts()) {
    const std::uint64_t skipped = std::min(place, part.rows());
    place -= skipped;
    if (skipped == part.rows()) continue;
    if (!files)
      files.emplace(context_->network, context_->state, cluster::TokenInKey(object_->key()));
    const cluster::PartRows rows = SC_TRY(cluster::ReadPart(*files, *object_, part));
    rows->mutable_rows()->DeleteSubrange(0, static_cast<int>(skipped));
    SC_TRY(visit(*rows, part.is_removal()));
  }
  return {};
}

Status SavedCopier::Fill(bool is_new) {
  for (const std::string& counter : object_->counters())
    SC_TRY(RunAs(object_->definition().owner(), counter));
  if (!object_->definition().has_rows()) return {};
  if (local_ != nullptr)
    return Call("copy_rows", std::format("{}, {}", local_->oid(), copy_.object));
  PostgresSession& session = context_->transaction.session();
  std::uint64_t held = copy_.progress.place();
  // The cluster may have rewritten its parts, or gone over to another history.
  std::uint64_t generation = copy_.progress.generation();
  if (!is_new) {
    SC_TRY(ForEachPartAfter(held, [&](const pb::SharedRows& rows, bool is_removal) {
      generation += cluster::StepOfGeneration(rows, is_removal);
      return Status();
    }));
  }
  if (is_new || generation != object_->generation()) {
    held = 0;
    SC_TRY(Call("clear_rows", copy_.object));
    if (!is_new && !object_->ids().columns().empty()) {
      for (const auto& table : SC_TRY(session.Run(std::format(kAncestors, copy_.object))))
        SC_TRY(Ask(DeletingStatistics(session, table[0])));
    }
  }
  return ForEachPartAfter(held, [&](const pb::SharedRows& rows, bool is_removal) {
    return Call("change_rows", std::format("{}, {}, {}", copy_.object, Bytea(rows), is_removal));
  });
}

Status SavedCopier::ClearSettings() {
  // A GRANT would fail, and not wait, while another pass has the schema under another name.
  if (object_->key().starts_with("schema "))
    SC_TRY(Ask(std::format("SELECT 1 FROM pg_namespace WHERE oid = {} FOR UPDATE", copy_.object)));
  return Call("clear_settings", std::format("{}, {}", Catalog(), copy_.object));
}

// One that fails gives nobody more rights. It may name a role that the administrator made
// elsewhere.
Status SavedCopier::Apply(absl::FunctionRef<bool(const pb::SavedSetting&)> is_wanted) {
  const std::string& owner = object_->definition().owner();
  for (const pb::SavedSetting& setting : object_->settings()) {
    if (!is_wanted(setting)) continue;
    std::string sql = setting.sql();
    if (!setting.grantee().empty()) {
      const std::string* grantee = RoleWith(context_->roles, setting.grantee(),
                                            /*may_be_removed=*/setting.grantee() == owner);
      if (grantee == nullptr) continue;
      sql = WithGrantee(sql, context_->transaction.session().Name(*grantee));
    }
    const Status applied = context_->transaction.Try([&]() -> Status {
      SC_TRY(RunAs(setting.actor().empty() ? owner : setting.actor(), sql));
      return {};
    });
    if (!applied && MayPass(applied.error())) return applied;
  }
  return {};
}

Status SavedCopier::Add(const std::string& sql, const std::string& otherwise) {
  const auto attempt = [&](const std::string& text) {
    return context_->transaction.Try([&] { return Define(text).transform([](const auto&) {}); });
  };
  Status added = attempt(sql);
  if (!added && !MayPass(added.error()) && !otherwise.empty()) added = attempt(otherwise);
  if (!added && MayPass(added.error())) return added;
  copy_.lacks += added ? '0' : '1';
  if (added) return {};
  problem_ = added.error().cause;
  lacks_policy_ |= sql.starts_with("CREATE POLICY ");
  return {};
}

Status SavedCopier::MakeAdditions() {
  for (const std::string& sql : object_->definition().additions())
    SC_TRY(Add(sql, sql.contains(" CHECK (") ? sql + " NOT VALID" : ""));
  return {};
}

// A withdrawal may have taken the rows that others refer to.
Status SavedCopier::MakeForeignKeys() {
  for (const std::string& sql : object_->definition().foreign_keys())
    SC_TRY(Add(sql, sql + " NOT VALID"));
  return {};
}

Status SavedCopier::Finish() {
  if (lacks_policy_) SC_TRY(ClearSettings());  // It may have hidden rows from the others.
  SC_TRY(Apply([&](const pb::SavedSetting& setting) {
    return !IsGrant(setting) ||
           (lacks_policy_ && setting.grantee() == object_->definition().owner());
  }));
  return Note(cluster::ProgressOf(*object_));
}

bool SavedCopier::MakesAnyLacking() {
  const pb::SavedDefinition& definition = object_->definition();
  std::vector<std::string> all(definition.additions().begin(), definition.additions().end());
  all.insert(all.end(), definition.foreign_keys().begin(), definition.foreign_keys().end());
  return std::ranges::any_of(std::views::zip(all, copy_.lacks), [&](const auto& one) {
    const auto& [sql, lacks] = one;
    return lacks == '1' &&
           context_->transaction.Try([&] { return Define(sql).transform([](const auto&) {}); });
  });
}

Status SavedCopier::Refresh() {
  const pb::SavedProgress wanted = cluster::ProgressOf(*object_);
  if (object_->key().starts_with("relation ")) SC_TRY(Call("lock_rows", copy_.object));
  const std::string stamp =
      SC_TRY(Ask(std::format(R"(SELECT stamp FROM "shellcube private".saved WHERE key = {})",
                             context_->transaction.session().Literal(object_->key()))));
  if (stamp != std::to_string(static_cast<std::int64_t>(copy_.progress.stamp())))
    return Fail(code::kConflict, "it has been made again meanwhile");
  SC_TRY(Fill(/*is_new=*/false));
  if (copy_.progress.settings() != wanted.settings()) {
    SC_TRY(ClearSettings());
    SC_TRY(Apply([](const pb::SavedSetting&) { return true; }));
  }
  return Note(wanted);
}

Status SavedCopier::NoteFailure(const Error& error) {
  copy_ = {};
  problem_ = error.cause;
  pb::SavedProgress progress = cluster::ProgressOf(*object_);
  // Whoever makes one of its name here replaces it, but not by writing to an earlier namesake.
  if (IsDuplicate(error)) progress.clear_stamp();
  return Note(progress);
}

// The keys of the tables whose rows should include its own, and don't here. Each is between
// newlines.
std::string SavedCopier::ParentsLacked() const {
  std::string keys;
  const std::string own = QualifiedNameIn(object_->key());
  for (const auto [at, sql] : std::views::enumerate(object_->definition().additions())) {
    if (!copy_.object.empty() && copy_.lacks.at(at) != '1') continue;
    for (const std::string& key : object_->needs()) {
      if (!key.starts_with("relation ")) continue;
      const std::string other = QualifiedNameIn(key);
      if (sql.starts_with(std::format("ALTER TABLE {} ATTACH PARTITION ", other)) ||
          sql == std::format("ALTER TABLE {} INHERIT {}", own, other))
        keys += std::format("\n{}\n", key);
    }
  }
  return keys;
}

Status SavedCopier::Note(const pb::SavedProgress& progress) {
  if (local_ != nullptr) return {};
  const PostgresSession& session = context_->transaction.session();
  const bool is_here = !copy_.object.empty();
  return Call("note_copy",
              std::format("{}, {}, {}, {}, {}, {}, {}", session.Literal(object_->key()),
                          is_here ? Catalog() : "0", is_here ? copy_.object : "0", Bytea(progress),
                          context_->state.version(), session.Literal(problem_),
                          session.Literal(problem_.empty() ? "" : copy_.lacks + ParentsLacked())));
}

}  // namespace shellcube::gateway
