#include "control/catalog_pacer.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

int AdmittedOfAHundred(CatalogPacer& pacer, const std::string& machine, Time now) {
  int admitted = 0;
  for (int i = 0; i < 100; ++i)
    admitted += pacer.Admit({.name = Cat(i), .address = Cat(machine, ":", i)}, now) ? 1 : 0;
  return admitted;
}

TEST(CatalogPacer, HoldsBackOnlyOnAMachineThatIsServing) {
  const Time now = Time() + 1h;
  CatalogPacer pacer;
  pacer.OnServing({.address = "busy:1"}, now);
  EXPECT_EQ(AdmittedOfAHundred(pacer, "idle", now), 100);
  EXPECT_EQ(AdmittedOfAHundred(pacer, "busy", now), 5);
  EXPECT_EQ(AdmittedOfAHundred(pacer, "busy", now + 4ms), 2);
  EXPECT_EQ(AdmittedOfAHundred(pacer, "busy", now + 1600ms), 100);
  EXPECT_EQ(AdmittedOfAHundred(pacer, "busy", now + 3s), 100);
}

}  // namespace
}  // namespace sheaf
