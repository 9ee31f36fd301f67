#include "s3/settings.h"

#include <gmock/gmock.h>

#include <map>

namespace sheaf {
namespace {

using testing::HasSubstr;

Result<S3Settings> With(std::map<std::string, const char*> variables) {
  variables.insert({{"AWS_ACCESS_KEY_ID", "id"}, {"AWS_SECRET_ACCESS_KEY", "secret"}});
  return S3Settings::From([&](const char* name) { return variables[name]; });
}

TEST(S3Settings, NameTheBucketWhereItsCertificateAllows) {
  EXPECT_EQ(With({})->UrlOf("b", "a b/c+d"), "https://b.s3.us-east-1.amazonaws.com/a%20b/c%2Bd");
  EXPECT_EQ(With({{"AWS_DEFAULT_REGION", "eu-west-1"}})->UrlOf("b.c", ""),
            "https://s3.eu-west-1.amazonaws.com/b.c");
  EXPECT_EQ(With({{"AWS_ENDPOINT_URL", "http://x"}, {"AWS_ENDPOINT_URL_S3", "http://y:9/"}})->UrlOf("b", "k"),
            "http://y:9/b/k");
}

TEST(S3Settings, NameTheVariableThatIsWrong) {
  EXPECT_THAT(With({{"AWS_ACCESS_KEY_ID", ""}}).status().message(), HasSubstr("AWS_ACCESS_KEY_ID"));
  EXPECT_THAT(With({{"AWS_SESSION_TOKEN", "a\n"}}).status().message(), HasSubstr("white space"));
  EXPECT_THAT(With({{"AWS_ENDPOINT_URL", "minio:9000"}}).status().message(), HasSubstr("https://"));
  EXPECT_THAT(With({{"AWS_MAX_ATTEMPTS", "0"}}).status().message(), HasSubstr("AWS_MAX_ATTEMPTS"));
}

}  // namespace
}  // namespace sheaf
