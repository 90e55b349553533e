#include "postgres/saved/replacing.h"

#include "gateway/set_aside_name.h"
#include "postgres/saved/describe.h"
#include "postgres/saved/own_sql.h"
#include "postgres/saved/table_rows.h"
#include "postgres/session/snapshot.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/heap.h>
#include <catalog/pg_authid.h>
}

namespace shellcube::postgres {
namespace {

// What is still read under those ids: formers, and derived tables that have turned ordinary.
constexpr const char* kEarlierSelves = R"(
  SELECT catalog, object FROM "shellcube private".saved WHERE was IS NOT NULL AND id = $1::int8
  UNION SELECT 'pg_class'::regclass, ftrelid FROM pg_foreign_table WHERE 'shellcube_id=' || $1 = ANY (ftoptions))";

constexpr const char* kRetireRecord = R"(
  UPDATE "shellcube private".saved
  SET was = key, key = concat_ws(' ', 'former', catalog, object, token), as_of = 0, problem = NULL
  WHERE key = $1)";

// These would reach from a former to the tables that are in use.
constexpr const char* kTies = R"(
  SELECT tableoid, oid FROM pg_constraint WHERE conrelid = $1::oid AND contype = 'f' AND conparentid = 0
  UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = $1::oid
  UNION ALL SELECT tableoid, oid FROM pg_policy WHERE polrelid = $1::oid
  UNION ALL SELECT tableoid, oid FROM pg_trigger WHERE tgrelid = $1::oid AND NOT tgisinternal AND tgparentid = 0)";
constexpr const char* kLeavingParents = R"(
  SELECT format(CASE WHEN relispartition THEN 'ALTER TABLE %s DETACH PARTITION %s'
                     ELSE 'ALTER TABLE %2$s NO INHERIT %1$s' END, inhparent::regclass, oid::regclass)
  FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE oid = $1::oid)";

// No ALTER can name an index's schema, or a row type apart from its table.
constexpr auto kNaming = std::to_array<std::pair<Oid, const char*>>({
    {RelationRelationId, R"(
      UPDATE pg_class SET relnamespace = $2::oid, relname = $3
      WHERE oid = $1::oid AND relnamespace <> 'pg_toast'::regnamespace
        AND NOT EXISTS (SELECT FROM pg_class WHERE (relnamespace, relname) = ($2::oid, $3::name)))"},
    {TypeRelationId, R"(
      UPDATE pg_type SET typnamespace = $2::oid, typname = $3 WHERE oid = $1::oid
        AND NOT EXISTS (SELECT FROM pg_type WHERE (typnamespace, typname) = ($2::oid, $3::name)))"},
    {ProcedureRelationId, R"(
      UPDATE pg_proc own SET pronamespace = $2::oid, proname = $3 WHERE oid = $1::oid AND NOT EXISTS (
        SELECT FROM pg_proc WHERE (pronamespace, proname, proargtypes) = ($2::oid, $3::name, own.proargtypes)))"},
    {CollationRelationId, R"(
      UPDATE pg_collation SET collnamespace = $2::oid, collname = $3 WHERE oid = $1::oid
        AND NOT EXISTS (SELECT FROM pg_collation WHERE (collnamespace, collname) = ($2::oid, $3::name)))"},
});
constexpr const char* kLeavingSchema = R"(
  UPDATE pg_depend SET refobjid = $3::oid
  WHERE (classid, objid, refclassid) = ($1::oid, $2::oid, 'pg_namespace'::regclass))";

constexpr const char* kNameColumn = R"(
  UPDATE pg_attribute SET attname = coalesce($3, '........' || attnum), attisdropped = $3 IS NULL
  WHERE (attrelid, attnum) = ($1::oid, $2::int2))";
constexpr const char* kNameLabel = R"(
  UPDATE pg_enum SET enumlabel = coalesce($3, '........' || oid) WHERE (enumtypid, oid) = ($1::oid, $2::oid))";

bool Exists(const ObjectAddress& unit) {
  return getObjectIdentity(&unit, /*missing_ok=*/true) != nullptr;
}

bool IsSchema(Address unit) { return unit.catalog == NamespaceRelationId; }

bool IsEnum(Address unit) { return unit.catalog == TypeRelationId && type_is_enum(unit.object); }

bool IsTemporary(const ObjectAddress& unit) {
  return is_objectclass_supported(unit.classId) && isAnyTempNamespace(get_object_namespace(&unit));
}

void Lock(const ObjectAddress& unit) {
  AcquireDeletionLock(&unit, 0);
  if (!Exists(unit))
    Raise(ERRCODE_T_R_SERIALIZATION_FAILURE, "an object has been dropped meanwhile");
}

void Drop(std::span<const Address> units) {
  ObjectAddresses* doomed = new_object_addresses();
  for (const ObjectAddress unit : units) add_exact_object_address(&unit, doomed);
  performMultipleDeletions(doomed, DROP_CASCADE, PERFORM_DELETION_QUIETLY);
  CommandCounterIncrement();
}

// Nothing happens if the name is taken.
void Name(Address part, Oid schema, const char* name) {
  for (const auto& [catalog, sql] : kNaming) {
    if (catalog == part.catalog) RunOwn(sql, {Printed(part.object), Printed(schema), name});
  }
}

void SetAside(Address unit) {
  const Oid schema = get_namespace_oid(gateway::kFormerSchema, /*missing_ok=*/false);
  for (const Address part : PartsOf(unit)) {
    Name(part, schema, psprintf("%s%u", gateway::kSetAside, part.object));
    RunOwn(kLeavingSchema, {Printed(part.catalog), Printed(part.object), Printed(schema)});
  }
}

void CutTies(std::span<const Address> units) {
  const auto for_each_row = [&](const char* sql, auto visit) {
    for (const Address unit : units) {
      if (unit.is_relation()) std::ranges::for_each(RunOwn(sql, {Printed(unit.object)}), visit);
    }
  };
  const auto drop = [](const OwnRow& row) { Drop({{Address{atooid(row[0]), atooid(row[1])}}}); };
  for_each_row(kTies, drop);
  for_each_row(kLeavingParents, [](const OwnRow& row) { Execute(row[0]); });
  for_each_row(kTies, drop);  // A partition keeps its parent's foreign keys.
}

// A column that the successor lacks is marked as dropped, since a text may name columns by place.
void NameMembers(Address unit, const pb::SavedNames& successor) {
  const Oid whose =
      unit.is_relation() || IsEnum(unit) ? unit.object : get_typ_typrelid(unit.object);
  const char* sql = IsEnum(unit) ? kNameLabel : kNameColumn;
  const Vector<Member> members = MembersOf(unit);
  for (const Member& member : members) RunOwn(sql, {Printed(whose), member.number, nullptr});
  for (const Member& member : members) {
    const auto& now = successor.members();
    const auto same = std::ranges::find(now, member.id, &pb::SavedNames::Member::id);
    if (same != now.end()) {
      RunOwn(sql, {Printed(whose), member.number, same->name().c_str()});
    } else if (IsEnum(unit) &&
               !std::ranges::contains(now, member.name, &pb::SavedNames::Member::name)) {
      RunOwn(sql, {Printed(whose), member.number, member.name});
    }
  }
}

void TakeNames(Address unit, const pb::SavedNames& successor) {
  Oid schema = get_namespace_oid(successor.schema().c_str(), /*missing_ok=*/true);
  if (!OidIsValid(schema))
    schema = NamespaceCreate(successor.schema().c_str(), BOOTSTRAP_SUPERUSERID, /*isTemp=*/false);
  Name(unit, schema, successor.name().c_str());
  if (unit.is_relation())
    Name({TypeRelationId, get_rel_type_id(unit.object)}, schema, successor.name().c_str());
  if (!IsEnum(unit)) NameMembers(unit, successor);
}

// `first`, and all that `next` leads to from there, the nearest first.
Vector<Address> Reach(Address first, absl::FunctionRef<Vector<Address>(Address)> next) {
  Vector<Address> all{first};
  for (std::size_t at = 0; at < all.size(); ++at) {
    for (const Address unit : next(all[at])) {
      if (!std::ranges::contains(all, unit)) all.push_back(unit);
    }
  }
  return all;
}

// Whether the table's rows hold values of that type, whose text has other fields from now on.
bool MisreadsRows(Address table, Address type, const pb::SavedNames& successor) {
  const auto users = [](Address unit) { return DependentsOf(unit, /*only_by_type=*/true); };
  return HasRows(table) && !IsEnum(type) &&
         !std::ranges::equal(MembersOf(type), successor.members(), {}, &Member::id,
                             &pb::SavedNames::Member::id) &&
         std::ranges::contains(Reach(type, users), table);
}

// Whatever `body` does to the database is undone.
void Pretending(absl::FunctionRef<void()> body) {
  MemoryContext memory = CurrentMemoryContext;
  ResourceOwner owner = CurrentResourceOwner;
  BeginInternalSubTransaction(nullptr);
  MemoryContextSwitchTo(memory);
  ErrorData* volatile error = nullptr;
  PG_TRY();
  {
    body();
  }
  PG_CATCH();
  {
    MemoryContextSwitchTo(memory);
    error = CopyErrorData();
    FlushErrorState();
  }
  PG_END_TRY();
  RollbackAndReleaseCurrentSubTransaction();
  MemoryContextSwitchTo(memory);
  CurrentResourceOwner = owner;
  if (error != nullptr) ReThrowError(error);
}

void NoteFormer(Address unit, const char* key, std::uint64_t id) {
  auto& progress = *Own<pb::SavedProgress>();
  progress.set_id(id);
  for (const Member& member : MembersOf(unit)) progress.add_members(member.id);
  WriteRecord(key, unit, progress, 0, /*is_copy=*/true, nullptr, nullptr);
  RunOwn(kRetireRecord, {key});
}

// It stays, as a local one, for any local objects in it. Derived tables leave by themselves, so
// their schema keeps its record until a later pass.
void GiveUpSchema(Address schema, const char* key) {
  const auto is_derived = [](Address unit) { return unit.is_relation() && IsDerived(unit.object); };
  const Vector<Address> contents = DependentsOf(schema);
  if (std::ranges::none_of(contents, is_derived)) DeleteRecord(key);
  if (contents.empty()) Drop({{schema}});
}

class Clearing {
 public:
  Clearing(const pb::SavedClearing& request, pb::SavedCleared& cleared)
      : request_(request), cleared_(cleared) {}

  void Run() {
    FindUnits();
    if (has_strangers_) {
      for (const Copy& copy : copies_) {
        if (!IsSchema(copy.unit) &&
            !std::ranges::contains(request_.successors(), copy.id, &pb::SavedNames::id))
          cleared_.add_awaited(copy.id);
      }
      if (!cleared_.awaited().empty()) return;
    }
    for (const Copy& copy : copies_) {
      if (copy.key == nullptr) continue;
      cleared_.add_keys(copy.key);
      if (!has_strangers_) DeleteRecord(copy.key);
    }
    has_strangers_ ? MakeFormers() : Drop(units_);
  }

 private:
  struct Copy {
    Address unit;
    std::uint64_t id = 0;
    const char* key = nullptr;  // Null if it is out of use already.
  };

  void Add(Address unit, std::uint64_t id = 0) {
    if (std::ranges::contains(units_, unit)) return;
    const bool stays =
        IsTemporary(unit) || std::ranges::contains(request_.unmovable(), unit.object);
    if (!stays) Lock(unit);
    if (const std::optional<SavedRecord> record = FindSavedRecord(unit)) {
      copies_.push_back({unit, record->id, record->was == nullptr ? record->key : nullptr});
    } else if (id != 0) {
      copies_.push_back({unit, id});
    } else {
      has_strangers_ = true;
      if (stays || !CanDescribe(unit)) return;
      locals_.push_back(unit);
    }
    units_.push_back(unit);
  }

  void FindUnits() {
    for (const std::string& key : request_.keys()) {
      const std::optional<SavedRecord> record = FindRecordByKey(key.c_str());
      if (!record) continue;
      const Address unit = AddressOf(*record);
      if (OidIsValid(unit.object) && Exists(unit) && !IsFirstSchema(unit)) {
        Add(unit);
      } else {
        DeleteRecord(key.c_str());
      }
    }
    const auto is_local = [](Address unit) { return !FindSavedRecord(unit); };
    for (const std::uint64_t id : request_.ids()) {
      for (const OwnRow& row : RunOwn(kEarlierSelves, {Signed(id)})) {
        const Address unit{atooid(row[0]), atooid(row[1])};
        if (std::ranges::any_of(DependentsOf(unit), is_local)) Add(unit, id);
      }
    }
    for (std::size_t next = 0; next < units_.size(); ++next) {
      for (const Address dependent : DependentsOf(units_[next])) Add(dependent);
    }
  }

  // Null if it has none.
  [[nodiscard]] const pb::SavedNames* SuccessorOf(Address unit) const {
    const auto copy = std::ranges::find(copies_, unit, &Copy::unit);
    if (copy == copies_.end() || IsSchema(unit)) return nullptr;
    const auto& names = *std::ranges::find(request_.successors(), copy->id, &pb::SavedNames::id);
    return names.name().empty() ? nullptr : &names;
  }

  // One that can't be made again rightly gets no definition.
  void DescribeLocal(Address local, pb::SavedCleared::Local& described) const {
    bool is_right = true;
    const auto needs = [&](Address unit) {
      return std::ranges::contains(units_, unit) ? NeedsOf(unit) : Vector<Address>();
    };
    for (const Address needed : Reach(local, needs)) {
      if (const pb::SavedNames* successor = SuccessorOf(needed)) {
        is_right &= !MisreadsRows(local, needed, *successor);
        TakeNames(needed, *successor);
      }
    }
    // It may be in the schema `public`.
    set_config_option("search_path", R"(pg_catalog, "shellcube private", pg_temp)", PGC_USERSET,
                      PGC_S_SESSION, GUC_ACTION_LOCAL, true, 0, false);
    const ObjectAddress address = local;
    described.set_oid(local.object);
    described.set_owner(GetUserNameFromId(OwnerOf(local), /*noerr=*/false));
    described.mutable_object()->set_key(
        psprintf("%s %s local", KindInKey(local, getObjectTypeDescription(&address, false)),
                 getObjectIdentity(&address, false)));
    if (!is_right) return;
    Describe(local, {.owner = ""}, *described.mutable_object());
    DescribeCounters(local, *described.mutable_object());
  }

  void MakeFormers() {
    for (const Copy& copy : copies_) {
      if (IsSchema(copy.unit)) continue;
      if (copy.key != nullptr) {
        RunOwn(kRetireRecord, {copy.key});
      } else if (!FindSavedRecord(copy.unit)) {
        NoteFormer(copy.unit, "a table local", copy.id);
      }
      SetAside(copy.unit);
      // Rows are copied as text.
      const pb::SavedNames* successor = SuccessorOf(copy.unit);
      if (successor != nullptr && IsEnum(copy.unit)) NameMembers(copy.unit, *successor);
    }
    for (const Address local : locals_)
      Pretending([&] { DescribeLocal(local, *cleared_.add_locals()); });
    for (const auto& [local, described] : std::views::zip(locals_, cleared_.locals())) {
      NoteFormer(local, described.object().key().c_str(), 0);
      SetAside(local);
    }
    CutTies(units_);
    for (const Copy& copy : copies_) {
      if (IsSchema(copy.unit)) GiveUpSchema(copy.unit, copy.key);
    }
  }

  const pb::SavedClearing& request_;
  pb::SavedCleared& cleared_;
  Vector<Address> units_;  // All that go, which are these two kinds.
  Vector<Copy> copies_;
  Vector<Address> locals_;
  bool has_strangers_ = false;  // Something that isn't saved depends on them. It may not go.
};

}  // namespace

void ClearForSuccessors(const pb::SavedClearing& request, pb::SavedCleared& cleared) {
  New<Clearing>(request, cleared)->Run();
}

void DropFormers() {
  Vector<Address> unneeded;
  for (const OwnRow& row : RunOwn(
           R"(SELECT catalog, object, key FROM "shellcube private".saved WHERE was IS NOT NULL)")) {
    const Address unit{atooid(row[0]), atooid(row[1])};
    Exists(unit) ? unneeded.push_back(unit) : DeleteRecord(row[2]);
  }
  const auto is_needed = [&](Address unit) {
    return !std::ranges::all_of(DependentsOf(unit), [&](Address dependent) {
      return std::ranges::contains(unneeded, dependent);
    });
  };
  for (auto kept = unneeded.begin();
       (kept = std::ranges::find_if(unneeded, is_needed)) != unneeded.end(); unneeded.erase(kept)) {
    if (!HasRows(*kept)) continue;
    ClearRows(kept->object);
    RemoveStatistics(kept->object, 0);
  }
  for (const Address unit : unneeded) {
    Lock(unit);
    DeleteRecord(FindSavedRecord(unit)->key);
  }
  Drop(unneeded);
}

}  // namespace shellcube::postgres
