#include "postgres/saved/making.h"

#include "postgres/saved/capture.h"
#include "postgres/saved/describe.h"
#include "postgres/saved/edits.h"
#include "postgres/saved/own_sql.h"
#include "postgres/saved/replacing.h"
#include "postgres/saved/table_rows.h"
#include "postgres/session/coordinator.h"

extern "C" {
#include <catalog/objectaccess.h>
#include <mb/pg_wchar.h>
#include <storage/lmgr.h>
}

namespace shellcube::postgres {
namespace {

// A user's first schema counts once it has grants or a comment.
constexpr const char* kContents = R"(
  WITH own AS (
    SELECT n.tableoid, n.oid, nspacl, nspname <> rolname AS is_further
    FROM pg_namespace n JOIN pg_authid r ON r.oid = nspowner OR rolname = nspname
    WHERE shobj_description(r.oid, 'pg_authid') IN ('Shellcube user ' || $1, 'Shellcube group ' || $1))
  SELECT classid, objid FROM own JOIN pg_depend ON (refclassid, refobjid) = (own.tableoid, oid)
  UNION SELECT tableoid, oid FROM own
    WHERE is_further OR nspacl IS NOT NULL OR obj_description(oid, 'pg_namespace') IS NOT NULL
  ORDER BY 2)";

// Its own name, and how to give it another.
constexpr const char* kRenaming = R"(
  SELECT (parse_ident(identity, false))[2], format('ALTER %s %s RENAME TO ', type, identity)
  FROM pg_identify_object($1::oid, $2::oid, 0) WHERE schema <> 'pg_toast')";

object_access_hook_type next_access = nullptr;
Address first_made;

void NoteFirstMade(ObjectAccessType access, Oid catalog, Oid object, int part, void* argument) {
  if (next_access != nullptr) next_access(access, catalog, object, part, argument);
  if (access == OAT_POST_CREATE && !OidIsValid(first_made.object))
    first_made = {.catalog = catalog, .object = object};
}

const char* TextArgument(FunctionCallInfo fcinfo, int place) {
  return CString(TextOf(PG_GETARG_DATUM(place)));
}

Vector<const char*> TextsArgument(FunctionCallInfo fcinfo, int place) {
  Datum* elements = nullptr;
  int count = 0;
  deconstruct_array_builtin(PG_GETARG_ARRAYTYPE_P(place), TEXTOID, &elements, nullptr, &count);
  Vector<const char*> texts;
  for (const Datum element : std::span(elements, count)) texts.push_back(CString(TextOf(element)));
  return texts;
}

template <class Message>
const Message& MessageArgument(FunctionCallInfo fcinfo, int place) {
  auto& message = NewMessage<Message>(NewArena());
  if (!message.ParseFromString(TextOf(PG_GETARG_DATUM(place))))
    Raise(ERRCODE_DATA_CORRUPTED, "the gateway has sent a malformed message");
  return message;
}

// A table's indexes and sequences have names in the schema too.
void GiveSuffix(Address unit, const char* suffix) {
  for (const Address part : PartsOf(unit)) {
    if (part != unit && (!part.is_relation() || !unit.is_relation())) continue;
    for (const OwnRow& row : RunOwn(kRenaming, {Printed(part.catalog), Printed(part.object)})) {
      const int kept = pg_mbcliplen(row[0], static_cast<int>(strlen(row[0])),
                                    static_cast<int>(NAMEDATALEN - 1 - strlen(suffix)));
      Execute(psprintf("%s%s", row[1], quote_identifier(psprintf("%.*s%s", kept, row[0], suffix))));
    }
  }
}

// A copy that was made on a rival meant the cluster's object, and has to be made again.
void DoubtCopiesOn(Address rival) {
  for (const Address dependent : DependentsOf(rival)) {
    const std::optional<SavedRecord> record = FindSavedRecord(dependent);
    if (!record || !record->is_copy) continue;
    RunOwn(R"(UPDATE "shellcube private".saved
              SET stamp = 0, form = 0, as_of = 0, problem = 'it was made on a namesake' WHERE key = $1)",
           {record->key});
  }
}

void ForEachUnrecorded(const char* token, absl::FunctionRef<void(Address, const Identity&)> visit) {
  Vector<Address> seen;
  for (const OwnRow& row : RunOwn(kContents, {token})) {
    const Address unit = UnitOf({.catalog = atooid(row[0]), .object = atooid(row[1])});
    if (std::ranges::contains(seen, unit) || FindSavedRecord(unit)) continue;
    seen.push_back(unit);
    const std::optional<Identity> identity = Identify(unit);
    if (identity && CanDescribe(unit)) visit(unit, *identity);
  }
}

}  // namespace

Datum HoldSchema(FunctionCallInfo fcinfo) {
  LockSavedSchema(TextArgument(fcinfo, 0), ShareLock);
  PG_RETURN_VOID();
}

Datum ListUnsaved(FunctionCallInfo fcinfo) {
  Vector<Datum> objects;
  AsExtension([&] {
    ForEachUnrecorded(TextArgument(fcinfo, 0), [&](Address unit, const Identity& identity) {
      if (IsToBeSaved(unit, identity)) objects.push_back(ObjectIdGetDatum(unit.object));
    });
  });
  PG_RETURN_ARRAYTYPE_P(
      construct_array_builtin(objects.data(), static_cast<int>(objects.size()), OIDOID));
}

Datum TakeOver(FunctionCallInfo fcinfo) {
  const Vector<const char*> taken = TextsArgument(fcinfo, 2);
  const char* suffix = TextArgument(fcinfo, 1);
  const Oid only = PG_GETARG_OID(3);
  bool has_renamed = false;
  AsExtension([&] {
    ForEachUnrecorded(TextArgument(fcinfo, 0), [&](Address unit, const Identity& identity) {
      if (OidIsValid(only) && unit.object != only) return;
      if (std::ranges::contains(taken, std::string_view(identity.key))) {
        if (unit.catalog == NamespaceRelationId) return;  // The two become one.
        if (*suffix == '\0')
          Raise(ERRCODE_T_R_SERIALIZATION_FAILURE, "a rival is yet to be renamed");
        GiveSuffix(unit, suffix);
        DoubtCopiesOn(unit);
        has_renamed = true;
        ereport(LOG, errmsg("%s %s has a namesake in the cluster, so its name now ends in %s",
                            identity.type, identity.name, suffix));
      }
      if (*suffix == '\0' && IsToBeSaved(unit, identity)) SaveAtCommit(unit);
    });
  });
  PG_RETURN_BOOL(has_renamed);
}

Datum ClearSaved(FunctionCallInfo fcinfo) {
  auto& cleared = NewMessage<pb::SavedCleared>(NewArena());
  AsExtension([&] { ClearForSuccessors(MessageArgument<pb::SavedClearing>(fcinfo, 0), cleared); });
  return TextDatum(*Own<std::string>(cleared.SerializeAsString()));
}

Datum DropSavedFormers(FunctionCallInfo /*fcinfo*/) {
  AsExtension(DropFormers);
  PG_RETURN_VOID();
}

Datum RunAs(FunctionCallInfo fcinfo) {
  if (superuser_arg(PG_GETARG_OID(0)) && !PG_GETARG_BOOL(2))
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE, "its owner is a superuser on this gateway");
  first_made = {};
  next_access = std::exchange(object_access_hook, NoteFirstMade);
  PG_TRY();
  {
    AsOwner(PG_GETARG_OID(0), [&] { Execute(TextArgument(fcinfo, 1)); });
  }
  PG_FINALLY();
  {
    object_access_hook = next_access;
  }
  PG_END_TRY();
  CommandCounterIncrement();
  PG_RETURN_OID(OidIsValid(first_made.object) ? UnitOf(first_made).object : InvalidOid);
}

Datum LockSavedRows(FunctionCallInfo fcinfo) {
  LockRelationOid(PG_GETARG_OID(0), ExclusiveLock);
  PG_RETURN_VOID();
}

Datum ClearSavedRows(FunctionCallInfo fcinfo) {
  ClearRows(PG_GETARG_OID(0));
  PG_RETURN_VOID();
}

Datum ChangeSavedRows(FunctionCallInfo fcinfo) {
  ChangeRows(PG_GETARG_OID(0), MessageArgument<pb::SharedRows>(fcinfo, 1), PG_GETARG_BOOL(2));
  PG_RETURN_VOID();
}

Datum CopyLocalRows(FunctionCallInfo fcinfo) {
  CopyRows(PG_GETARG_OID(0), PG_GETARG_OID(1));
  PG_RETURN_VOID();
}

Datum ClearSavedSettings(FunctionCallInfo fcinfo) {
  AsExtension([&] { ClearSettings({.catalog = PG_GETARG_OID(0), .object = PG_GETARG_OID(1)}); });
  PG_RETURN_VOID();
}

Datum NoteCopy(FunctionCallInfo fcinfo) {
  const auto text_or_null = [&](int place) {
    const char* text = TextArgument(fcinfo, place);
    return *text != '\0' ? text : nullptr;
  };
  AsExtension([&] {
    WriteRecord(TextArgument(fcinfo, 0), {.catalog = PG_GETARG_OID(1), .object = PG_GETARG_OID(2)},
                MessageArgument<pb::SavedProgress>(fcinfo, 3), PG_GETARG_INT64(4),
                /*is_copy=*/true, text_or_null(5), text_or_null(6));
  });
  PG_RETURN_VOID();
}

}  // namespace shellcube::postgres
