#include "postgres/pure/numeric_image.h"

#include <limits>

namespace shellcube::postgres {
namespace {

constexpr unsigned kBase = 10'000;
constexpr unsigned kShortForm = 0x8000;
constexpr unsigned kNegative = 0x2000;
constexpr unsigned kScaleShift = 7;
constexpr unsigned kWeightMask = 0x7F;

template <class Unsigned>
NumericImage Write(Unsigned magnitude, bool negative, int scale) {
  // Lowest first. The decimal point falls between two digits, so the lowest may be padded.
  std::array<std::uint16_t, 12> digits{};
  int count = 0;
  if (scale % 4 != 0) {
    const auto unit = static_cast<unsigned>(PowerOfTen(scale % 4));
    digits[count++] = static_cast<std::uint16_t>(magnitude % unit * (kBase / unit));
    magnitude /= unit;
  }
  for (; magnitude != 0; magnitude /= kBase) {
    digits[count++] = static_cast<std::uint16_t>(magnitude % kBase);
  }
  int lowest = 0;
  while (lowest < count && digits[lowest] == 0) ++lowest;
  const int weight = lowest == count ? 0 : count - 1 - ((scale + 3) / 4);

  NumericImage image;
  image.words[image.size++] = static_cast<std::uint16_t>(
      kShortForm | (negative ? kNegative : 0) | (static_cast<unsigned>(scale) << kScaleShift) |
      (static_cast<unsigned>(weight) & kWeightMask));
  while (count > lowest) image.words[image.size++] = digits[--count];
  return image;
}

}  // namespace

NumericImage ImageOf(Int128 scaled, int scale) {
  const bool negative = scaled < 0;
  const auto bits = static_cast<unsigned __int128>(scaled);
  const unsigned __int128 magnitude = negative ? -bits : bits;
  if (magnitude > std::numeric_limits<std::uint64_t>::max()) {
    return Write(magnitude, negative, scale);
  }
  return Write(static_cast<std::uint64_t>(magnitude), negative, scale);
}

}  // namespace shellcube::postgres
