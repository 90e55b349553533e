#include "load/name_hints.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <span>

namespace shellcube::load {
namespace {

constexpr std::string_view kPeople[] = {
    "participant", "patient", "person",    "subject",    "subj",        "usubj", "donor",
    "customer",    "cust",    "user",      "individual", "beneficiary", "bene",  "respondent",
    "member",      "client",  "volunteer", "enrollee",   "pat",         "pt",    "nhs"};
// The ids of UK Biobank, NHANES, hospitals and PLINK.
constexpr std::string_view kPersonIds[] = {"eid", "seqn", "mrn", "pid", "iid"};
constexpr std::string_view kKeys[] = {"id", "key", "uuid", "guid", "identifier"};
constexpr std::string_view kCounters[] = {"no", "number", "nr", "nbr"};
// These count only as a name's last word, and may be numbered: "dx2", "icd9".
constexpr std::string_view kCodes[] = {"code",   "codes",     "icd",  "dx",    "diag", "diagnosis",
                                       "dgns",   "procedure", "cpt",  "hcpcs", "drg",  "ndc",
                                       "snomed", "loinc",     "opcs", "atc",   "zip",  "postal",
                                       "fips",   "sku",       "ssn",  "phone", "isbn", "version"};
constexpr std::string_view kDates[] = {"date", "dob", "dod", "dt"};
constexpr std::string_view kCategories[] = {
    "year",  "quarter", "month", "week",  "weekday", "day",  "hour",     "type",   "class",
    "group", "band",    "stage", "grade", "level",   "flag", "category", "status", "code"};
constexpr std::string_view kAmounts[] = {"price",  "cost",  "revenue", "profit",
                                         "amount", "total", "quantity"};
// With one of these, as in "bmi_at_diagnosis", a name is about a code or a date but doesn't hold
// it.
constexpr std::string_view kQuantities[] = {
    "age",    "count", "score", "rate",     "days",    "years", "time",   "minutes", "weight",
    "height", "bmi",   "dose",  "duration", "percent", "value", "result", "n",       "num",
    "charge", "fee",   "at",    "to",       "since",   "per",   "before", "after"};

// Names run words together, as in "custkey". Two letters at the end say too little, as in "paid".
bool HasWord(std::span<const std::string> own, std::span<const std::string_view> words) {
  const auto matches = [](std::string_view mine, std::string_view word) {
    return word.size() > 2 ? mine.ends_with(word) : mine == word;
  };
  return std::ranges::find_first_of(own, words, matches) != own.end();
}

std::vector<std::string> Unnumbered(std::vector<std::string> words) {
  for (std::string& word : words) word.erase(word.find_last_not_of("0123456789") + 1);
  std::erase(words, "");
  return words;
}

}  // namespace

std::vector<std::string> WordsOf(std::string_view name) {
  std::vector<std::string> words = absl::StrSplit(name, absl::ByAnyChar("_ .-"), absl::SkipEmpty());
  if (words.empty()) words.emplace_back(name);
  return words;
}

bool NamesAPerson(std::string_view name) {
  const std::vector<std::string> own = WordsOf(name);
  if (std::ranges::contains(kPersonIds, own.back()) || own.front() == "eid") return true;
  const auto is_among = [&](const std::string& word) { return std::ranges::contains(own, word); };
  return std::ranges::any_of(kPeople, [&](std::string_view view) {
    const std::string person(view);
    // Alone, "pt" is as likely a clotting time, and "member" a yes or a no.
    const bool stands_alone = own.size() == 1 && person.size() > 3 && person != "member";
    if (is_among(person)) return stands_alone || HasWord(own, kKeys) || HasWord(own, kCounters);
    const auto is_joined = [&](std::string_view key) {
      return is_among(person + std::string(key));
    };
    return std::ranges::any_of(kKeys, is_joined) || std::ranges::any_of(kCounters, is_joined);
  });
}

bool NamesADate(std::string_view name) {
  const std::vector<std::string> own = WordsOf(name);
  return std::ranges::find_first_of(own, kDates) != own.end() || name.ends_with("datekey");
}

Hint HintOf(std::string_view name) {
  const std::vector<std::string> own = WordsOf(name);
  if (NamesAPerson(name) || HasWord(own, kKeys)) return Hint::kKey;
  const std::vector<std::string> stems = Unnumbered(own);
  if (stems.empty()) return Hint::kNone;
  // OMOP keeps each source system's own code in a column of the second kind.
  if (stems.back().ends_with("code") || name.ends_with("_source_value")) return Hint::kCode;
  const bool is_amount = HasWord(own, kAmounts);
  const bool is_quantity = is_amount || std::ranges::find_first_of(own, kQuantities) != own.end();
  if (!is_quantity) {
    if (HasWord(own, kDates)) return Hint::kDate;
    const auto is_icd = [](const std::string& word) { return word.starts_with("icd"); };
    if (std::ranges::contains(kCodes, stems.back()) || stems.front() == "code" ||
        std::ranges::any_of(stems, is_icd)) {
      return Hint::kCode;
    }
  }
  if (HasWord(own, kCategories) || HasWord(own, kCounters)) return Hint::kCategory;
  if (is_amount) return Hint::kAmount;
  return is_quantity ? Hint::kQuantity : Hint::kNone;
}

}  // namespace shellcube::load
