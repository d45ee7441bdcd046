package client

import "context"

// ClusterID tells this cluster from any other, such as one that has been restored from its backup.
func (c *Client) ClusterID(ctx context.Context) (string, error) {
	status, err := c.localStatus(ctx, "")
	return status.ClusterID, err
}
