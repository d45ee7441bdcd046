# What differs from region to region. docs/installing.md has the steps.
apiVersion: v1
kind: ConfigMap
metadata:
  name: fletch
data:
  REGION: osaka
  # The pod fletch-0 advertises itself as fletch-0.DOMAIN. From every region that name must lead to that pod.
  DOMAIN: osaka.fletch.example.net
  # Some proxies that are members already, with commas between. A pod needs them only while its volume is empty.
  JOIN: fletch-0.osaka.fletch.example.net:7200,fletch-0.tokyo.fletch.example.net:7200,fletch-0.seoul.fletch.example.net:7200
